# H14. Reading jemalloc's statistics crashed after a restart

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** `epoch::advance` touched invalid memory in 3 of 3 runs with a restart.

**Cause.** jemalloc's large statics are shared among nodes because it is never used, but `mallctl` still ran its code.

**Fix.** The three forms of `mallctl` are redirected, with `nallocx`, `xallocx` and the printing of statistics. Every setting is accepted,
and every value is zero or an empty string. Making those statics private would have compared megabytes at every turn.

**Test.** `examples/stacks/tests/jemalloc`.
