# DH2. The ready adapter did not survive a roam

Status: fixed

**Found by** a tester, a model. Class: wrong failure.

**How it showed.** After a roam every request of the crate failed "with nothing sent", in 16 of 16 seeds.

**Cause.** The adapter replaced the client's wildcard address with the node's own.

**Fix.** It keeps a wildcard, for each family, and replaces only the port.

**Test.** `a_socket_on_the_wildcard_address_survives_a_roam` fails without the fix.

**Cost.** The log of a run with a roam changes.
