# TY1. A shared function that fills a map behind a mutex was `diverged` again, since TX1's fix

Status: fixed

**Found by** a tester of the last fixes.

**How it showed.** Nodes that read a row which the function had added diverged.

**Cause.** A map keeps its length in the static, so [TX1](TX1-scratch-buffer-ends-sharing.md)'s digest took each new entry for a buffer that grows.

**Fix.** A heap counts its blocks. A buffer that grows frees its old one, so a caller's later call that keeps more blocks has added an entry, whatever the digest says. It costs an addition for each allocation, which was not measured.

**Test.** The last row of `sharing::a_function_with_a_table_or_a_buffer_is_still_shared…` in the canaries. It was not run without the fix.
