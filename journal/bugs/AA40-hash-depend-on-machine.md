# AA40. A hash can depend on the machine: uninitialised memory, system libraries, generated code. No Intel processor was tried

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Broken promise
- **Trigger:** Rare
- **Fix tried, or shown impossible:** Called impossible
- **Left to try:** Fill fresh memory; digest the libraries
- **Evidence:** `system-library.sh` gets two hashes from one build and seed, by replacing a library of the system. The rest was only read

A shared library's `cpuid` is now answered as the executable's is (BP14). Its approximate instructions, and the functions that the loader chooses for it by the processor, are still the machine's. No fix was tried for the rest.
