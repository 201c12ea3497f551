# DO8. The `discv5` crate's list lacks two symptoms of its stale handshake

Status: open

**Found by** a reader of a red night of the `discv5` crate, a model. Class: a wrong answer.

**Cause.** The handshake is an overtaken one, or a copy.

**Left to try.** List them, with no entry wider than its defect. No fix has been tried.

**Case.** `tests/open-bugs/expect DO8`
