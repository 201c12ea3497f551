# FX1. A Rust node's loop that reads the cycle counter lets no other thread run

Status: open

It is what is left of [AL8](AL8-cycle-counter.md), whose tester, a model, read it. Class: wrong failure.

**How it shows.** A thread waits ten million cycles for another to set a flag, and times out. On Linux it sees the flag.

**Cause.** The handler of the trap runs on a stack that all nodes share, so it cannot suspend the thread. Only the node's clocks run ahead.

**Case.** `tests/open-bugs/programs/cycle-counter-in-rust.sh`.
