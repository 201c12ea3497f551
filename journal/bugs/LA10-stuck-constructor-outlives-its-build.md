# LA10: A constructor that never returned left a process behind

Status: fixed

**Found by** a developer, who saw the build of a case still alive 22 minutes after its command had given up.

**How it showed.** `seedbed run` rightly ended with "it was silent", and a process of the build lived on. A worker would collect one for each attempt to start that build.

**Cause.** A build lists its scenarios, and tries its shared functions, in forks that run the user's code. Giving up kills only the build's first process. An attempt's fork ends with it, but these did not.

The first guess was that the first process itself was stuck before `main`, and missed the end of its command. But it runs no constructor. A file that is no build at all, and never reads its input, does outlive a
command that is killed before it gives up. Nothing was changed for that.

**Fix.** Every fork asks to be killed with its parent. It costs one system call.

**Test.** `a_fork_that_is_stuck_ends_with_its_server`, which fails without the fix.
