# JI6. A gate copies a datagram again when its port returns to the same member

Status: fixed

**Found by** a tester. A port went to ada, bob and ada while one datagram travelled, and one `duplicate` gate gave ada three.

**Cause.** A handover skipped only the gates that matched just before it.

**Fix.** The datagram remembers every gate that it has been shown to.

**Test.** `a_gate_does_not_copy_again_when_a_port_returns_to_its_member`.
