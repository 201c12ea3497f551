# DA10. On an overloaded fleet, a sweep of 34 tiny runs took up to ten minutes

Status: open

**Found by** a reader of the project's records, a model. Class: a stall or a crash.

**Cause.** It was not traced. Sweeps with twin runs took five times their share there (DI4).

**Left to try.** Repeat it on four cores, with and without twin runs. No fix has been tried.
