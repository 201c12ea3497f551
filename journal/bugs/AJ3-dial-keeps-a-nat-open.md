# AJ3. One unanswered dial keeps a home's NAT open for 124 minutes

Status: fixed

**Found by** a tester of the simulated network, a model.

**How it showed.** A member dialled in vain and gave up. A dial back got in 100 minutes later, in 20 of 20 runs. Linux's NAT kept it out after 125 s.

**Cause.** Every segment got the time of an established connection.

**Fix.** A mapping has that time only while the member's connection is open and neither side has ended it, and otherwise the usual two minutes. The NAT asks the member's stack, so it needs no second model of TCP, and a stale reset that the stack ignores does not end a mapping.

**Test.** `only_an_established_connection_keeps_a_home_open`.
