# DL6. A node's connection to its own former address survives a roam

Status: fixed

**Found by** a tester, a model. Class: wrong pass.

**How it showed.** Its bytes still arrived, so a node that never dials again passed.

**Cause.** Only segments that leave the machine were tested for a lost address.

**Fix.** The kernel tells the stack which addresses have gone, and the segments of those connections are lost.

**Test.** `a_connection_from_the_former_address_ends_as_on_linux`, which failed without the fix.
