# K11. A kept thread race did not guard `cargo test`

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** A lost update was found in a `preempt-in` build, and kept. `cargo test` was green on the same code.

**Cause.** Plain `cargo test` makes a build without points between basic blocks, so the schedule's stall found none.

**Fix.** A test tries such a regression on the build that `seedbed build` would make, and has cargo compile that. It has a profile of its own, so no running
executable is replaced. The first such `cargo test` pays for an optimised compilation.

**Test.** `.ci/blocks` keeps a lost update, and expects `cargo test` to be red with it and green with its fix.
