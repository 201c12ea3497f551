# YB3. Behind a symbolic link, a new panic took the id of a listed one

Status: fixed

**How it showed.** With a link in the path of a dependency, of the manifest or of `src`, sites were lines' numbers. A new `unwrap()` above a listed one was then known, and the run green.

**Cause.** The table of lines spelt those paths otherwise than the compiler, or lacked the files.

**Fix.** It has cargo's spelling and the real one, and follows links to folders.

**Test.** `links_keep_their_spelling_and_are_followed_once`.
