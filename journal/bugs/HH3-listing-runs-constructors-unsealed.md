# HH3. Listing a build's scenarios ran its constructors outside the seal

Status: fixed

**Found by** a tester of 0.5.0, a model, who left it as a lead. Class: hole.

**How it showed.** A constructor read the machine's real files whenever a build started, and could have written them. A parameter's default could be listed with a value that no run has.

**Cause.** The process that lists the scenarios was never sealed.

**Fix.** It is sealed, and starts as a scenario's process does.

**Cost.** A constructor of the executable that fails inside the seal, or an allocator that is not supported, is now an error when the build starts. Before, every run was `inconclusive` for it.

**Test.** The end of `startup::constructors_see_nothing_of_the_real_machine`, which failed without the fix. The lead had no case of its own.
