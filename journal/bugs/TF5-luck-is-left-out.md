# TF5. A bug that needs a random value still passes for fixed, in two ways

Status: open

**Found by** a tester of the fixes to verdicts and regressions.

**How it showed.** An edit draws one more number first. After `keep FILE --test NAME`, 2 of 3 regressions were green with the bug there. If
the scenario drew the value from `sim.dice`, 3 of 4 files passed `--adapt`.

**Cause.** `keep` compiles anew whenever a build is named, and then skips M22's measurement in silence. `dice` ignores the salt that the
measurement varies.

**Fix.** None yet. `keep` could take the build beside the file, as `--adapt` does.

**Test.** Expected to fail: `tests/open-bugs/regressions/kept-without-luck.sh` and `tests/open-bugs/regressions/dice-are-not-salted.sh`.
