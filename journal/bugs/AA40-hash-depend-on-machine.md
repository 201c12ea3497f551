# AA40. A hash can depend on the machine: uninitialised memory, system libraries, generated code. No Intel processor was tried

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual, a model. Class: wrong failure. The trigger is rare.

**Mended.** A run's file has the digest of each shared library that its build had loaded, apart from those of the C runtime. If a replay, a regenerated log or an audit
differs, and so does one of those, the answer is "another build" and names the library. It is no divergence, and raises no alarm.
The test is `a_log_that_differs_beside_another_library_is_that_of_another_build`. A shared library's `cpuid` is answered as the executable's is (BP14).

**Rejected.**

- Adding the libraries to the build's digest. Every kept build would be "damaged" after an update of the system, although most updates change no log.
- Recording glibc too. The seal is meant to hide its release, and every true mismatch in a fleet of two distributions would be excused.
- Filling fresh memory. By reading, a node's heap is zero when it is new, and is reused in an order that depends on the run alone. What differs between machines is what libraries have left on a stack or in a freed block, which filling at the start does not reach. It was not built.

**Left.** One build and seed can still have two hashes: through uninitialised memory, generated code, or a library's approximate instructions and the functions that its loader chooses by the processor.
A fleet that compares two whole verdicts of one run does not look at the libraries. No Intel processor was tried.

**Case.** `tests/open-bugs/AA40/system-library.sh` still gets two hashes from one digest and seed.

**Left to try.** Let the comparison of two verdicts look at libraries, and try an Intel processor.
