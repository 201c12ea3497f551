# GH2. A node that reads the guard of C's stack frames diverges

Status: fixed

**Found by** a tester of the fixes to hosting, a model, who left it as a lead. Class: no answer.

**How it showed.** A node that emitted `fs:0x28` got another value in each process.

**Cause.** The C library draws it when the server starts.

**Fix.** The server's thread sets a fixed one.

**Test.** `pages::the_guard_of_frames_is_the_same_in_every_process`. It failed without the fix, and is the first case.
