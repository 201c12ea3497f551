# DA25. No planted bug shows that the `litep2p` and `memberlist` examples still catch one

Status: open

**Found by** a reader of the project's records, a model. Class: a gap in the tests.

**Cause.** Their promises were relaxed after failing runs.

**Left to try.** Plant some. No fix has been tried.
