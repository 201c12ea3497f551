# BI1. The simulated kernel panics, and the node is blamed, if a peer dials while the node is paused just before it drops its listener

Status: fixed

**Found by** a tester of scenarios and the network, a model. Class: wrong failure.

**Promise.** scenarios.md: a pause keeps the rest of the turn for the resumption. faults.md: in a pause, "Handshakes finish". This is AJ11's own race, with a `resume` added. AJ11's fix brought it.

**How it showed.** Bob emits an event and then drops his listener. He is paused at the event, Ada dials, and he is resumed. The run fails `no-panic`: "a node panicked in inet.rs: invalid key",
at `seedbed-kernel/src/sockets/inet.rs:10`, in 10 of 10 seeds. A tokio node does the same.

**Control.** Paused before that turn, he passes 10 of 10.

**Cause,** by reading. `Stack::stop_listening` (`streams/calls.rs`) gives the listener the owner `Owner(usize::MAX - …)`. When a handshake ends, `Stack::dispatch` pushes `(owner, Wake::Readers)` for that stand-in.
`Staged::StopListening` does not remove that news, so in the next turn the kernel looks up a socket that does not exist.

**Fix.** A listener that has no socket any more gives no news.

**Test.** `tcp::turns::a_listener_that_is_about_to_end_takes_a_dial_unknown_to_its_node` in the canaries, which failed before the fix. The tester's case is right now.
