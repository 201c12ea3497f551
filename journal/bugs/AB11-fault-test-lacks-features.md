# AB11. The fault test on real processes has no known lists, expiry or upgrade

Status: open

**Found by** a reader of the project's history.

**How it showed.** It was only read. No loss was seen.

**Cause.** `tests/fleet-faults` did not change while the ledger did.

**Fix.** In part. It now has `--for`, builds that share chunks, long and narrow links, and followers with less room than their
leader. The last fails on 0.4.0. Lists of known failures, expiry and an upgrade under load are still missing.

**Test.** The operations `time-limit`, `shared-chunks` and `low-followers`, in `.ci/faults`.
