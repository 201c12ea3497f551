# BT9. A forged copy goes to a node's ephemeral socket, although that node has the very port of the original

Status: fixed

**Found by** a tester of the fixes to hosting, a model. Class: wrong pass.

**How it showed.** Every node served on 4000 and had a socket on port 0. The third had opened them in the other order, so a copy for 4000 went to its other socket. GH8's fix caused this.

**Cause.** Sockets were paired in order as soon as the third node had any port that the owner lacked.

**Fix.** The usual port is kept if the third node has it, unless all its ports are shifted by one amount. Ports that Linux chose are paired apart from the others.

**Test.** `each_port_is_paired_with_that_of_the_same_service` in `world/services.rs`. It failed without the fix. The first case now passes.

Six more rows were added later, with other orders, more sockets and a fixed port in the range that Linux chooses from. The fix held for all.
