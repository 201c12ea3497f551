# V7. A page of a stretch of time gave no command for a pair

Status: fixed

**Found by** a tester of the pages.

**How it showed.** None of the pair's 30 sends was shown, and nothing said how to see them.

**Cause.** The command was given only if the page was of other nodes.

**Fix.** Any page that leaves something out gives it, with the page's own `--from` and `--to`.

**Test.** The browser test "a page of a stretch of time gives the command for a pair". It was not run against the old code.
