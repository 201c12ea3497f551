# SR5. A goroutine that gets its read lock again and again makes the run inconclusive

Status: open

**Found by** a second reader of 0.5.0, a model. Class: no answer.

**How it showed.** A Go reader gets its `RWMutex` every 20 ms, and asks for it again at once. It was said to wait for a lock "that nothing frees".

**Cause.** A goroutine makes no call when it waits. Its stack is the same at each look, so its waits cannot be told apart.

**Mended.** The message now says only that it waited at every look. `may_wait_for_good` lets the program pass.

**Left.** Other words of the goroutine's record change when it runs, but the collector changes them in a stuck one too. Using them would trade no answer for a wrong pass, so it was not built.

**Case.** `tests/open-bugs/second-read/reader-of-go.sh`.
