# X14. The keyring lacked a node if another had started before the kit

Status: fixed

**Found by** a tester of the connectors.

**How it showed.** Two checks blamed the node, and nothing said that the tap lacked a key.

**Cause.** `Keyring::of` counts every node of the run.

**Fix.** It makes the key of any other node when a datagram first goes to that node's address. A failure between two nodes whose datagrams
the tap could not read says so. It is still a failure, since such a datagram may be the node's own garbage.

**Test.** `the_keyring_has_a_node_that_starts_after_one_which_is_not_the_kits` and
`a_failure_says_when_the_tap_could_not_read_the_two_nodes`. The tester's case fails on 4d099a0; this test was not run against that code.
