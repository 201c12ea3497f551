# ME4. A page's commands dropped the build that made it

Status: fixed

**Found by** a tester of the pages, a model.

**How it showed.** After `seedbed view FILE --build BUILD`, each command on the page exited 2. On a page with one schedule, `s` did nothing, in silence.

**Fix.** Every command repeats the options that named the build. `s` says that there is no other schedule, and gives the command for a page that has both.

**Test.** "every command names the build that made the page", in `truth.test.mjs`.
