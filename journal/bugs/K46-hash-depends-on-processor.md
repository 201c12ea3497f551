# K46. A hash can depend on the machine

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** The canary `processor` passes under `run`, with the processor's answer in its log. Its hash differs on an emulated
processor.

**Cause.** `cpuid` tells the real features, `rcpps` is approximate, and uninitialised memory and shared libraries' addresses are the
machine's.

**Fix.** Nodes see [one fixed processor](../one-processor.md), and `rcpps` and its relatives are computed in software. This entry first said that they could not be trapped, but they can be found as `cpuid` is.

Uninitialised memory, and the addresses and `cpuid` of shared libraries, are still the machine's. Nothing short of interpreting every instruction could see those reads. A run that is seen to differ is `diverged`.

**Test.** `processor::` in the canaries. `tools/processors/check` expects the canary `processor` to agree with an emulated machine, and to differ only if the run opts out.
