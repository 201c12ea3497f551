# DA22. Tests of loops that are held up, and of workers with a spin lock, were dropped

Status: open

**Found by** a reader of the project's records, a model. Class: a gap in the tests.

**Cause.** A change made their answers unclear.

**Left to try.** Restore each, with its present answer. No fix has been tried.
