# BV6. A shared function still gives the old answer after a node sets a `OnceLock` to `false` or 0, or changes a `Cell` that the function takes and puts back

Status: fixed

**Found by** a tester of the fixes, a model. Class: wrong pass.

**Not caused by the fix** d1fb36a8 (AA12), but left by it, and outside the limits that it states.

**Promise.** seal.md: "If a node has changed a static or a thread-local that a rehearsal read, the attempt stops sharing it, and a warning says so. That misses a change within a table that `prepare` or a constructor has made, or in a shared library." Neither applies here.

**How it showed.** `verifies()` reads a setting. Ada keeps the default and calls it 40 times. Bob turns verification off, and the scenario checks that he still verifies. It passes, with no warning, if the run is too long for its repeat without sharing (AB9). A short one is inconclusive.

- `once`: `*STRICT.get_or_init(|| true)`, and Bob calls `STRICT.set(false)`.
- `cell`: a thread-local `Cell<Option<_>>` that is read with `take` and `set`, as one that is not `Copy` must be.

**Control.** Both fail with `--set sharing=false`. A plain `AtomicBool` fails with sharing on.

**Cause.** `sharing/reads.rs`. `are_alike` accepts the pristine or the rehearsed value for *each byte apart*, and Bob's `OnceLock` has the rehearsal's state with the pristine 0 as its value. `add` ignores every byte that the call also wrote, and written thread-locals are left out of `locks` too, so nothing watches them.

**Fix.** A function that `share!` names runs at every call. [The decision](../no-sharing-on-trust.md) has the cost.

**Test.** `sharing::a_function_that_is_declared_pure_gives_each_node_its_own_answer` has eight impure functions and three pure ones. Five gave wrong answers without the fix. The case was run again, and passes.
