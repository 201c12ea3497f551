# OB3. Among 50 nodes, the small kit passed leaks of sockets and tasks

Status: open

**Found by** a tester, a model. Class: wrong pass.

**How it showed.** A socket for each lookup, or a socket or task every 2 s, failed among four nodes and passed among 50.

**Cause.** A node may hold four for each peer, which in a crowd is more than a leak adds in one spell.

**Fix.** The spell goes on while a count grows by more than `count_growth` in each half, until it stops or is over the whole allowance. Failing at the second half, as for memory, was rejected: a correct node that meets one peer a second grows so for minutes among 500.

**Test.** `the_allowance_for_many_peers_hides_no_leak` fails without the fix.

**Cost.** A leaking run lasts longer, in step with its nodes. From about 240 nodes the allowance is above a process's usual 1,024 descriptors, so a leak of sockets stops first, and shows only by what then breaks.
