# ER3. The stock checks excuse a node that ignores a reply which meets its open challenge

Status: open

Found by a second reader of the fixes, a model. It was only read.

AN7's fix leaves this excuse, since the `discv5` crate drops its session when it challenges. What is left to try is to grant it
only to a profile that declares that.

Class: wrong pass.
