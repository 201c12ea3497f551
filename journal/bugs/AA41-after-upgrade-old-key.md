# AA41. After an upgrade, a worker of an earlier release never ends its drain

Status: limit

**Found by** a reader of the project's journal of bugs and its manual, a model, in 0.4.0.

**Fixed.** A retried `--key` of a sweep of 0.1.0 was refused, since the fix of TK8 and TN4 had been deleted. It is back, with its tests, which were not seen to fail again. No binary of 0.1.0 was run.
The fault test's `--upgrade-from` now retries a key across the upgrade, which held from 0.3.0 and 0.4.0.

**What remains.** A worker that is left running while the coordinators get another protocol holds results that nobody can confirm, and so drains until it is killed. Those runs are repeated, and nothing saved is lost.

**Why no fix exists.** A released worker cannot be changed, and ends a drain only on a confirmation. A coordinator could confirm without saving, which would be a lie, or take the older protocol, whose reports lack what later
releases need in order to trust a pass. The manual drains the workers first, and says to kill one that was missed.

**Test.** The expected failure `ledger/old-worker-never-drains.py`.
