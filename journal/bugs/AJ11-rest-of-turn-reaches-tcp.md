# AJ11. A node that is paused or killed at an event has already made the rest of that turn's calls on TCP

Status: fixed

**Found by** a tester of the simulated network, a model.

**How it showed.** A node was paused just before it dropped its listener, and a dial was refused in 30 of 30 runs. One that was killed before a read gave its peer a clean end.

**Cause.** Calls changed the stack at once, and only their segments were staged.

**Fix.** Listening, dialling, accepting, reading, shutting down and closing take effect for other machines when the world comes to them. The node's own machine sees them at once, since its code has gone on. A kill takes back a read, so the peer is reset. Options are [EN1](EN1-options-in-the-rest-of-a-turn.md).

**Test.** `examples/canaries/tests/scenarios/tcp/turns.rs`.
