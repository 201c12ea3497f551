# OF2. Under a used `--key`, `wait` reports the kept regressions of the first submission

Status: open

**Found by** a tester, a model. Class: a wrong pass.

**Cause.** A repeated submission's results are ignored.

**Left to try.** Refuse one whose results differ. No fix has been tried.

**Case.** `tests/open-bugs/expect OF2`
