# EB3. Correct executables now fail `no-deadlock`: a wait inside `call_once`'s initialiser, and a `park` inside a scope's body

Status: fixed

**Found by** a tester of the fixes, a model. Class: wrong failure.

**Promise.** docs/executables.md: `no-deadlock` fails only a deadlock that is certain. `may_wait_for_good` cannot lift these.

**How it showed.** In both, a sleeping thread would end the wait after 5 s, and the run ends at 600 ms. Exit 100.
1. Static C++: `std::call_once(once, [] { latch.wait(); })`, with no other user of `once`.
2. Rust, where `scope` is not inlined (here 16 codegen units): the body of a `thread::scope` takes a lock, spawns one thread that wants it, and calls `thread::park()`. An unrelated thread unparks it.

**Control.** The same latch outside `call_once` passes, as does the dynamic build, where glibc's inner function has no name. A channel's `recv` in place of `park` passes.

**The code before 0d4728db is right:** both pass. A regression of 0d4728db.

**Cause** (by reading), in `futex_waits.rs`. 1: `is_in("pthread_once")` looks at four frames, so it matches the initialiser's caller. Any plain wait on a word of 1 (or 2) is then taken for glibc's, and the latch is watched as a `ForeignOnce`. Only the innermost frame should count. 2: the body is inlined into `scoped::scope`, so `is_called_by("6scoped5scope")` takes its own `park` for the scope's end, and the edge is `Threads`, not `PerhapsEnds`.

**Fix.** Only the function that decides to wait names a wait, and the end of a scope gives only a doubt. Both programs pass.

**Test.** `a_wait_is_named_only_by_the_function_that_makes_it` in `examples/executables`, which failed for both before the fix.
