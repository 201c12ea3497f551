# U16. The manual said that no command rewrites a file that it has read

Status: fixed

**Found by** a tester of a team's week.

**How it showed.** `shrink` does, as its own page says.

**Cause.** The sentence was about migration, and said more.

**Fix.** It names the exception.

**Test.** None: only the sentence changed.
