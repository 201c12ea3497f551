# V4. A page that began late drew no fault that had begun earlier

Status: fixed

**Found by** a tester of the pages.

**How it showed.** A paused node looked healthy, no window was shaded, and a pair saw partitions heal that had never separated it.

**Cause.** `--from` filtered the log before the page saw it, and the limit of events dropped the oldest.

**Fix.** `view` reads the log from its start, and the page begins with the partitions, pauses, crashes and stalls that are in force. A page
with `--from` now costs as much as one without. A report's page has only stored events, and of a pass only the last 500,000 are read; both
say that an earlier fault may not be drawn. Impairments are not carried over.

**Test.** The browser test "a page that starts inside a partition draws it". It was not run against the old code.
