# YB4. Two `impl`s that changed places exchanged their ids

Status: fixed

**How it showed.** `Ping::decode` and `Pong::decode` had an identical line. When one `impl` moved above the other, each panic got the other's id.

**Cause.** Like lines were numbered from the top of the file.

**Fix.** They are numbered in the order of the heads of their `impl`s.

**Test.** `like_lines_keep_their_digests_if_their_impls_change_places`.
