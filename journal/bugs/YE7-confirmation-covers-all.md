# YE7. A confirmation excused every later failure in front of its bug

Status: fixed

**How it showed.** A bug came back behind a new panic, and `--bisect` of its confirmed regression exited 0.

**Fix.** `keep --confirm` records the failures that it accepted, and others count as they do without it. A file with no measurement has no rate to weigh them against, so it still accepts any.
