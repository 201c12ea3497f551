# DR8. A report's table leaves out runs that are still failing, and its pages omit a story's warning and a lost disk's star

Status: open

**Found by** a tester, a model. Class: a smaller promise.

**Cause.** Each is rendered apart from the terminal's.

**Left to try.** Render them from the same data. No fix has been tried.

**Case.** `tests/open-bugs/expect DR8`
