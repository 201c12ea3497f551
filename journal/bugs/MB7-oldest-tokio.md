# MB7. seedbed allows a tokio with which it does not compile

Status: fixed

**Found by** a reader of what 0.5.0 assumes of other people's code, a model. Class: small.

**Cause.** The manifest allowed 1.39, and the ids of tasks came with 1.41.

**Fix.** It requires 1.41.

**Test.** A project that pins 1.39.2 failed to compile the library, and one that pins 1.41.0 compiles it. No test in the repository does this.
