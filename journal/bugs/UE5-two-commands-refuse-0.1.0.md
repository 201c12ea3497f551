# UE5. `log --with-output` and `compare` refuse what 0.1.0 wrote

Status: limit

**Found by** a tester, following a lead of the tester of the operator's tools.

**How it showed.** Both exit 2, although the manual said that version 1 works with every command. 0.2.0 does the same. Neither gives a wrong answer.

**Cause.** A build of 0.1.0 has no code that prints its nodes' output. Its `--out` folder has no `report.json`, and no file at all for the runs that passed.

**Fix.** None. The first would have to change a stored executable. `compare` could guess a night from its artifacts, but not how many runs it had or whether it ended, so it could never say that a group is new, and a pass would rest on no evidence. The manual now names the two exceptions.

**What a release stored opens whole.** Release 0.1.0, commit 62799eb, wrote format 1. The sample `fail.seedbed` has not changed since that commit, and the format's tests decode it. Neither command refuses a file that 0.1.0 wrote: each needs something that it never stored.

**Test.** Expected to fail: `tests/open-bugs/verdicts/first-release.sh`, for `compare`.
