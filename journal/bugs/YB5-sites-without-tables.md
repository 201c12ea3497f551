# YB5. Some sites were a line's number, or the standard library's

Status: fixed

**How it showed.** Without line tables, five subtractions of durations in two crates had one id, so listing one excused the others. A call in tail position got its caller's site once it was optimised. A `#[path]` outside the package gave a line's number, and so did `--remap-path-prefix` for a panic inside the standard library.

**Cause.** The user's call is read from the line tables, and its digest from a table of each package's own files, by their paths. Where either failed, whatever was left became the site.

**Fix.** A site needs evidence: a line of the table or of a downloaded crate, and for a panic inside the standard library a stack whose every frame up to that line has a line and names its callee. Any other site is *unknown*. No id covers such a failure, not even one of an earlier release, and `compare` gives 106. The same holds for a crash whose function has no name. The table also has each file's remapped paths.

**Test.** `known::sites::an_id_that_cannot_tell_calls_apart_excuses_nothing`, and `a_file_is_also_found_by_its_remapped_paths`.
