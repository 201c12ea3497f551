# GH8. Forged copies miss nodes that each bind a port of their own (what is left of AJ1)

Status: fixed

**Found by** a developer, a model, who was asked to check AJ1's fix. Class: wrong pass.

**How it showed.** With nodes on 30301, 30302 and 30303, or on port 0, a misdelivered copy went to a closed port, and a spoofed one named such a port. So `misdeliver` tested nothing.

**Cause.** AJ1's fix kept the original's port, and the world did not know which ports a node had bound.

**Fix.** A node's kernel reports its UDP ports at the end of each turn that changes them. `world/services.rs` pairs two nodes' sockets in order where the usual port has none. That is still a guess for nodes whose sockets differ in number and in ports.

**Test.** `own_ports::a_forged_copy_finds_the_port_that_a_node_has_chosen`, with six layouts. It failed without the fix, and is the first case.

The fix caused BT9, which is fixed.
