# NR1. Whether a run fits its memory limit depends on what its process ran before

Status: open

Found in 0.6.0 by the second reader of a correction to the outside audit's judge. Class: no answer, model-labelled.

**How it showed.** The first finished attempt of the canary `seats` in a process counts 30.0 MB, and later ones 19.3 MB. With a limit of 24 MiB, its seeds 1, 3 and 4 are inconclusive alone, and pass after a run with the usual limit. `docs/internals/simulator.md` promises one outcome on every machine.

**Cause.** Not traced. It is probably the reading of debug information, whose answers one attempt leaves for the next in `seal/symbols/memo.rs`.

**Case.** `tests/open-bugs/verdicts/first-attempt-counts-more.sh`.
