# AJ5. `view().address` is silently wrong once the name server takes an id on the `Internet`

Status: fixed

**Found by** a tester of the simulated network, a model.

**How it showed.** Peers were configured with addresses that went to the name server and to other nodes, and the run was not rejected.

**Cause.** The answer was compared before the server got its port, and only in IPv4.

**Fix.** Each answer is compared as it was given, with the port and families that the node really gets. A first name is also rejected if the server would take an address that was set for the next node.

**Test.** `the_name_server_takes_no_address_that_was_meant_for_another_node` and `a_foretold_address_must_be_of_a_family_that_the_node_has`.
