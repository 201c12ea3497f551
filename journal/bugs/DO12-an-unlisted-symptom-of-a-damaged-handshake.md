# DO12. The `discv5` crate's list lacks a symptom of a damaged handshake

Status: open

**Found by** a reader of a red night of the `discv5` crate, a model. Class: a wrong answer.

**Cause.** A second challenge makes the other node drop an answer, which may have other causes too.

**Left to try.** Trace it, and list it. No fix has been tried.

**Case.** `tests/open-bugs/expect DO12`
