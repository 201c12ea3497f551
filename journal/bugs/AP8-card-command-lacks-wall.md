# AP8. A card's command lacks `--wall-limit`, so it does not repeat the run

Status: fixed

**Found by** a tester of the pages, a model.

**How it showed.** With a limit of 50 ms no run finished. A card's command printed "Not reproduced" and `PASS`.

**Cause.** A file held only limits that were above the usual ones.

**Fix.** An inconclusive run's file holds lower ones too, from `run` and from a cluster, and `replay` uses them unless others are given. Files of 0.4.0 lack them.

**Test.** `an_inconclusive_run_is_replayed_with_its_lower_limit`.

**It left** FR4.
