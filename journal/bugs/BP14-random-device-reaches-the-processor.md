# BP14. C++'s `std::random_device` reaches the real processor

Status: fixed

**Found by** a tester of hosted nodes, a model. Class: wrong failure.

**How it showed.** Most runs of a correct node were `diverged`, and the rest passed with another hash each time.

**Cause.** `libstdc++` asks `cpuid` and then uses `rdseed`. Only the executable's instructions were trapped.

**Fix.** `cpuid`, `xgetbv` and the four leaking instructions are trapped in `libstdc++` and in every library that each boot constructs. Their approximate instructions are still the machine's ([AA40](AA40-hash-depend-on-machine.md)). Each server decodes the functions of those libraries that may have one.

**Test.** `a_library_finds_the_simulated_processor` in `examples/executables/tests/libraries.rs`. It failed without the fix. The first case now passes.
