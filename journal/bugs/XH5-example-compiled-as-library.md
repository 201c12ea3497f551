# XH5: An example with `test = true` was compiled as the library

Status: fixed

**Found by** the same comparison as XH1.

**How it showed.** `seedbed list --test demo` found no scenario, although `cargo test` ran them.

**Cause.** Every target that was neither a test nor a program was taken for the library.

**Fix.** Examples and benchmarks are selected by their own flags.

**Test.** `an_example_or_a_benchmark_that_cargo_tests_can_hold_the_scenarios`.
