# DA21. `.ci/slow` has not passed as one script

Status: open

**Found by** a reader of the project's records, a model. Class: a gap in the tests.

**Cause.** It takes too long beside other work.

**Left to try.** Run it. No fix has been tried.
