# NN8. An overloaded slow node hides a spin

Status: fixed

**Found by** a tester, a model. Class: wrong pass, and no answer. It was in no release.

**How it shows.** One thread takes 12 ms a datagram, and gets one every 10 ms. Another spins for 15 s, and passes `no-runaway`. One that yields for 300 ms makes the run endless.

**Cause.** `spend_busy_time` counts nothing while any thread is stalled, and a slow processor's work is one stall after another. Those stalls also keep the node busy, so a stretch that has begun neither ends nor grows.

**Fix.** Work is a wait of its own in the kernel, and excuses no other thread's busy time. See [the design](../slow-processors.md#busy-is-neither-paused-nor-stalled).

**Tests.** `overload_hides_no_loop_on_the_clock`, `overload_hides_no_loop_of_yields`, `overload_hides_no_spin`, `a_short_loop_ends_during_an_overload`.
