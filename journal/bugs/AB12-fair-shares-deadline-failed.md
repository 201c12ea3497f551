# AB12. Fair shares and a deadline failed in the last check. Load was blamed, but that was not shown

Status: open

Found in 0.4.0 by a reader of the commits and the design journal. Its class is model-labelled.

Five of eight windows of 8 s had unequal shares, or a sweep with no progress. A sweep of 30 runs got four verdicts in its 45 s. They held on a quieter machine.
The promise was then judged over 1,200 verdicts. The "likely cause" is a worker's queue of 2 s of processor time, which lasts far longer on a starved worker. If so, that is the product's doing.

- **Class:** Broken promise
- **Evidence:** last-check-of-0.4.0.md, 79c63b48
- **What would settle it:** Two keys on starved workers, with leases logged

No fix has been tried yet.
