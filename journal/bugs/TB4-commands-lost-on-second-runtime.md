# TB4. `link.command()` never returned on a thread's second runtime

Status: fixed

**Found by** a tester of the clients and connectors.

**How it showed.** A broken node passed its `never` in 5 of 5 runs, because it got no command after the first.

**Cause.** It is [H22](H22-second-runtime.md), seen as a false pass.

**Fix.** As for H22.

**Test.** As for H22.
