# ER5. An image's build script does not run again for a new file at the top of its package

Status: open

Found by a second reader of the fixes, a model. It was only read.

AL2's fix has cargo watch the entries that the package's directory has at the time. A new one is noticed with the first edit of an
old one. That matters only to a script that looks for its sources by a pattern. No fix has been tried.

Class: wrong pass.
