# OA4. A narrow link's queue outlasts the longest fault

Status: fixed

**Found by** a tester, a model. Class: wrong failure. It came with the fix of NU3, and was in no release.

**How it showed.** In 3 of 6,000 seeds a probe after `calm` took up to 2.66 s, where the longest fault was 2 s.

**Cause.** A strategy's queue was bounded in bytes at its own rate. A backlog from a slower link filled only part of that, and the rest added more time.

**Fix.** Under a strategy's link, a packet is also lost if its stay would exceed the longest fault.

**Test.** `no_packet_stays_beyond_the_longest_fault_however_a_strategy_raises_the_rate`. Without the fix a packet stayed for 4.7 s.
