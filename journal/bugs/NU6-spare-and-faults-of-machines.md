# NU6. `spare` does not keep a sleep, a roam or the sender's own MTU away

Status: limit

**Found by** a tester, a model. Class: failure of correct code. It was in no release.

**How it shows.** With `spare(Packets::any(), Faults::INTERFACE_MTU)`, a socket that forbids fragments still gets `EMSGSIZE`. With `SUSPEND` or `ROAM`, spared datagrams are still lost.

**Cause.** These befall a machine, as a restart does, and not a datagram. A kernel is told its interface's MTU before it has any datagram to match.

**Decision.** The documentation of `spare` names them. It does not refuse them, since it accepts a restart too, and sparing `INTERFACE_MTU` works at the receiver.

No case: this is the documented behaviour of `spare`, so there is no other answer for a case to expect.
