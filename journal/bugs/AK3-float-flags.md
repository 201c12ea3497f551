# AK3. Floating-point exception flags pass from node to node

Status: fixed

Found in 0.4.0 by a tester of the simulator's core. Its class is model-labelled.

"Every boot is a fresh process". One node calls `feraiseexcept(FE_OVERFLOW)`. A new node finds the flag set (5 of 5). One node passes. Cause: `FloatMode` in `seal/memory/private.rs` omits the x87 status word. Script: `float-flags.sh`.

**Fix.** The flags are switched with the mode, for each boot and each thread. It costs one instruction a switch.

**Test.** The program `float-flags` of `on_linux`, which also runs on the real kernel. It failed without the fix. The first case now passes.
