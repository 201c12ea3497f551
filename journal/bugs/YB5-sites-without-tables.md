# YB5. Some sites are a line's number, or the standard library's

Status: open

**How it showed.** Without line tables, five subtractions of durations in two crates had one id, which was none of those that `seedbed run` gave. A call in tail position gets its caller's site once it is optimised. A `#[path]` outside the package gave a line's number, and so did `--remap-path-prefix` for a panic inside the standard library.

**Cause.** The user's call is read from the line tables, and its digest from a table of each package's own files, by their paths.

**Fix.** None yet. A list could refuse an id whose site is not the user's.

**Test.** `tests/open-bugs/ids/without-line-tables.sh`.
