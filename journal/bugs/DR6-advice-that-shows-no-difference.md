# DR6. A report of twin runs names a seed, but no command shows its difference

Status: open

**Found by** a tester, a model. Class: a smaller promise.

**Cause.** Only a change gets an example.

**Left to try.** Save an example of each undecided difference. No fix has been tried.

No case: none has been written. It was seen in a browser, on a report of the former comparison, and has not been looked for since.
