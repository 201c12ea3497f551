# DA26. The example's kept regression was confirmed five times without undoing its fix

Status: open

**Found by** a reader of the project's records, a model. Class: a gap in the tests.

**Cause.** It went stale after edits of the kit.

**Left to try.** Undo the fix, and see it fail. No fix has been tried.
