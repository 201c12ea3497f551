# DE4. A roam behind a NAT that keeps ports is invisible

Status: open

**Found by** a tester who retold public bug reports, a model. Class: wrong pass.

**How it showed.** A server that answers only at the first address passed, since its client had the same public address and port after a roam.

**Cause.** The NAT forgot the mappings of the former private address, and gave the same ports again.

**Fix.** They lead nowhere, and keep their ports until they expire, as Linux's connection tracking does. So peers see another port.

**What is left.** A node stays behind the same NAT, whose address never changes. A peer that pins only the IP address is caught only if the node roams with no NAT. Giving a NAT several addresses was not tried.

**Test.** `peers_see_a_roam_behind_a_nat_that_keeps_ports`, which failed without the fix.

**Cost.** Runs with such a roam have other hashes.
