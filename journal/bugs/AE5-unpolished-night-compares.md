# AE5. `compare` passes a red night that was stopped while polishing

Status: fixed

**Found by** a reviewer of the design.

**How it showed.** Both nights had an unlisted group. The second was stopped before a known group's example, which was a new bug, had been polished. `compare` exited 0.

**Cause.** The status, `junit.xml`, `report.json` and `cargo test` each listed the reasons for not being green. `compare` learned some only from the status, in which 100 hides 106.

**Fix.** `Tally::objections` is the only list. The others are made from it, and `report.json` stores it. `compare` doubts every objection but the two that it compares itself, even one of a later release.
It also doubts a red night of 0.4.0 that has a known group without a polished example.

A command's own error is an objection too. It had turned only `junit.xml` red.

**Test.** `agreement::every_interface_agrees_on_every_pair_of_objections`, in `seedbed-report`. It uses the new list, so it was not run without the fix.

The reviewer's case no longer passed its control: since AB10 a run shrinks its own known failure, so the hang that was to hold up polishing came before it.
A mended copy has slow attempts, and stops the night once its runs are saved. Both nights then say that no example was polished, and `compare` exits 106 for the control and is inconclusive for the red one. The copy was not run on 0.4.0.
