# OC6. After an I/O error, `restore` calls a sound backup damaged, or leaves half a cluster

Status: open

**Found by** a tester, a model. Class: a smaller promise.

**Cause.** Every error of reading is taken for damage, and the last moves are not undone.

**Left to try.** Pass errors of the system through, and remove what was moved. No fix has been tried.

**Case.** `tests/open-bugs/expect OC6`
