# FR7. A story leaves out Node.js's line of error, and once left out a failure's three decisions

Status: fixed

**Found by** a reader of the fixes and their entries, a model. It is what was left of AL11 and BI3.

**Cause.** Only a program's very last line was spared from being routine, and Node.js prints a stack and its version after the error.

**Fix.** The last 16 lines before an escape are kept.

**Test.** `routine::a_nodes_last_words_are_not_routine`, which was made stricter, and not run without the fix. A Node.js program that throws after 20 other lines now has its error in the story.

**The decisions** could not be lost again. Three sweeps of 300 runs like BI3's, with resets and drops in handshakes and an hour's wait, starred every decision of their stories. By reading, an artifact keeps every decided entry up to 500,
the story always shows those, and it says so if its stars are fewer than the decisions.
