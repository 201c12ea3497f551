# K46. A hash can depend on the machine

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** The canary `processor` passes under `run`, with the processor's answer in its log. Its hash differs on an emulated
processor.

**Cause.** `cpuid` tells the real features, `rcpps` is approximate, and uninitialised memory and shared libraries' addresses are the
machine's.

**Fix.** None. `cpuid` could describe one fixed processor, but only by hiding every feature that some worker lacks, which would stop nodes
from running the code that they ship with. `rcpps` and reads of uninitialised memory cannot be trapped. The manual lists all of these, and a
run that is seen to differ is `diverged`.

**Test.** `tools/processors/check`, in CI, expects that canary to differ. `tests/open-bugs/README.md` points to it.
