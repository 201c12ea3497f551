# DD2. The sample workflow can compare a pull request with the wrong commit

Status: fixed

**Found by** a reader of the assumptions, a model. Class: wrong answer.

**How it showed.** It was only read. Other people's changes would be blamed on a pull request.

**Cause.** The workflow took `pull_request.base.sha`, which can lag behind the commit with which GitHub merges the checkout.

**Fix.** It takes the merge's first parent, `HEAD^1`.

**Test.** The test of the step "Compile the last good build" in `workflow.rs` now has such a merge. It was not run on GitHub.
