# AB21. A failure is now shrunk only until it is small or its short budget ends. A quarter can stay large

Status: open

Found in 0.4.0 by a reader of the commits and the design journal. Its class is model-labelled.

With `duplicate-part-counted`, 25 of 33 failures came out small. The figure of 0.2.0, that 59 of 60 failures among 500 nodes shrink to 5 nodes and 12 decisions, left the manual and was not measured again (d8fce6a2).
Two large failures of the first night "hardly shrank". One defect still leads a report with up to nine groups.

**Measured again,** with that defect. In seeds 0 to 59 of the default sizes, all 16 failures had 2 nodes and at most 9 decisions. In seeds 0 to 7 of 500 nodes, each run's first failure had 2 nodes and at most 10 decisions, 7 of 7.
Of the 34 behind those, 22 came out small, 7 kept 2 nodes and 14 to 76 decisions, and 5 kept over 470 nodes. One of the eight groups had only such an example, with 489,784 decisions, even after polishing.

**Cause.** A failure behind a run's first gets a sixteenth of the budget, which is less than one replay of such a run.

**Fix.** None has been tried. `seedbed shrink` goes on with a file.

**Test.** Expected to fail: `tests/open-bugs/AB21/run`.
