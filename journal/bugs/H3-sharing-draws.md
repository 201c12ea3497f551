# H3. Sharing changed the hash when `secp256k1` had its feature `rand`

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** A node that made a key and then drew a number was `diverged` in 10 of 10 runs, and passed without sharing.

**Cause.** The first shortcut made its context with `Secp256k1::new`, which with that feature draws from the calling node's `rand::rng()`.

**Fix.** The context is made in preallocated memory, which draws nothing. No other shortcut calls a constructor that can draw. It costs
nothing.

**Test.** `examples/stacks/tests/sharing.rs`. It lies outside the workspace, because the feature would reach the reference node and change
its hashes. It was not run against the old code, on which the tester's case fails.
