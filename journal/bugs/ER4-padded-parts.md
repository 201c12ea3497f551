# ER4. In a protocol that pads the parts of a reply, a partial reply can lose records unseen

Status: open

Found by a second reader of the fixes, a model. It was only read.

TH4's fix places records by the lengths of the parts. With padding, two splits give the same log. What is left to try is to let an
adapter give each part's records. discv5 is not affected.

Class: wrong pass.
