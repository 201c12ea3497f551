# NN4. A roam loses the datagrams that had reached a paused node

Status: fixed

**Found by** a tester, a model. Class: wrong failure. It was in no release.

**How it shows.** Datagrams reach a paused node, which later roams and resumes. They are lost, even on a wildcard socket. Linux keeps what a socket's buffer holds.

**Cause.** The world keeps a paused node's datagrams, and the kernel is offered them only after the roam has been applied.

**Fix.** The world has judged each datagram's address on its arrival, so a kernel that has roamed takes one for a former address. Behind a NAT, the world remembers the private address that it had reached.

**Test.** `what_has_reached_a_paused_node_stays_in_its_sockets`.
