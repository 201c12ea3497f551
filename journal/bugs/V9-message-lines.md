# V9. A message's lines ran together

Status: fixed

**Found by** a tester of the pages.

**How it showed.** A thread seemed to belong to the wrong node.

**Cause.** HTML folds white space.

**Fix.** Both pages keep it.

**Test.** The browser test "a message keeps its lines". It was not run against the old code.
