# OB5. An executable with a driver is never green, and its split replies are never judged

Status: open

**Found by** a tester, a model. Class: a wrong answer.

**Cause.** Those rules need a request's id, which only Rust's `tracing` can give.

**Left to try.** Pair a commanded request with the id that the tap sees leave. No fix has been tried.

**Case.** `tests/open-bugs/expect OB5`
