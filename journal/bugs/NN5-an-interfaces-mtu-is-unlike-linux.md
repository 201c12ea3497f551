# NN5. An interface's MTU limits nothing that arrives, and fragments nothing

Status: fixed

**Found by** a tester, a model. Class: wrong pass, and wrong failure. It was in no release.

**How it showed.** 1,400 bytes reach a node whose interface takes 1,300, where Linux over veth loses them. A datagram that the interface would fragment is lost to a path that takes the fragments.

**Cause.** `Impairments::check_size` knows only the path's MTU, and compares the whole datagram.

**Fix.** A flight keeps its sender's MTU. Its longest fragment must fit the receiver's interface, and the path if the sender's interface is not the usual one. See [the comparison with Linux](../narrow-links.md#an-interfaces-mtu).

**Test.** `an_interface_limits_what_arrives`, `a_path_and_a_receiver_meet_the_fragments_that_an_interface_makes` and `a_datagram_can_be_spared_a_strategys_interface`.
