# BA7. A node that logs a backtrace has another hash on a host that loads other libraries

Status: fixed

**Found by** a tester of the simulator's core, a model.

**Promise.** The brief: "The same seed, scenario and build produce an identical event-log hash on any machine". seal.md: heap addresses are "The same on every execution, under any release of glibc".
It admits a leak of the addresses of shared libraries, but this node uses none of those.

**How it showed.** `backtrace-sees-the-hosts-libraries.sh`. A node with `RUST_BACKTRACE=1` in its `Setup` prints a backtrace to its error stream, as `anyhow` does. `preempt` is allowed. Its events hold nothing of the backtrace.
With `LD_PRELOAD=libutil.so.1`, which stands for a host that loads one more library, 13 of 50 seeds have another hash. Each run passes on its own, with no divergence.
In a probe that emitted its heap addresses, a copy of the same glibc at a longer path changed those too, with no fault.

**Control.** With `RUST_BACKTRACE=0`, all 50 hashes agree.

**Cause.** `dl_iterate_phdr` in `seedbed-host/src/seal/libc/loader.rs` gives the node the host's real list of objects, with their paths. The standard library copies each to the node's heap when it first formats a backtrace.
So the number of libraries moves the points of preemption, and their paths move addresses.

Class: broken promise. Trigger: a node that formats a backtrace, on hosts whose libraries differ in number or path.

**Fix.** Sealed code is shown only the executable and the libraries that it constructs, by their file names. It costs nothing.

**Test.** `pages::a_backtrace_sees_none_of_the_machines_libraries`. It failed without the fix. The first case now passes.
