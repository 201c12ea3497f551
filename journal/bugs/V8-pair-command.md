# V8. The command for a pair made a page that looked empty

Status: fixed

**Found by** a tester of the pages.

**How it showed.** It opened on the failure's nodes, and overwrote `failure.html`.

**Cause.** The page did not know that its nodes were chosen.

**Fix.** It opens on that pair, in the first schedule that has their traffic. The command names a file of its own.

**Test.** The browser test "a page that was made for a pair opens on it". The test of the command now expects `--out`. It was not run
against the old code.
