# NU1. A slow plain node's timers waited behind its whole socket

Status: fixed

**Found by** a tester, a model. Class: failure of correct code, and a missed race. It was in no release.

**How it shows.** At 20 ms a datagram and 200 a second, a timer for 8 s fired at 13.12 s. The real driver makes it one datagram late at most. A timeout could also never overtake a reply that lay in the socket.

**Cause.** A busy node's inputs waited in the one line of a pause.

**Fix.** A slow plain node reads a datagram only when no timer, sync or command waits.

**Test.** `a_plain_nodes_timers_and_commands_wait_for_one_datagram_only`.
