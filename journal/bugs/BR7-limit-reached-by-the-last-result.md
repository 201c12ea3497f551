# BR7. A sweep whose last result reaches `--stop-after` with known failures is green

Status: not a bug

**Found by** a tester of the fleet, a model.

**How it showed.** Two runs with a listed failure and `--stop-after 2` were `finished`, and exited 0. With three runs the sweep was `stopped`, and exited 106.

**Why it is right.** The promise, in 0.4.0 as now, is that a sweep *cut short* is never green. This one was not: every run and audit had its result, and the same sweep without the option exits 0. Status 106 says that
evidence is missing, and none was. Whether a limit cuts the last results off depends on timing, but green always means that all were judged. The manual now says so.
