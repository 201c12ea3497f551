# AB11. The fault test on real processes has no known lists, expiry or upgrade

Status: fixed

**Found by** a reader of the project's history.

**How it showed.** It was only read. No loss was seen.

**Cause.** `tests/fleet-faults` did not change while the ledger did.

**Fix.** It now has `--for`, builds that share chunks, long and narrow links, followers with less room than their leader, lists of known failures, expiry, and an upgrade in the middle of a sweep. The low followers fail on 0.4.0.
The earlier schedules are as they were, and the new one runs beside them. The upgrade needs an earlier release's command, so CI leaves it out.

**Test.** The operations `time-limit`, `shared-chunks`, `low-followers` and `known-failures`, and `--expiry`, in `.ci/faults`. `--upgrade-from` held with 0.3.0 and 0.4.0. The lists, the expiry and the upgrade were not seen to fail.
