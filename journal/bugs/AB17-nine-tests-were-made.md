# AB17. Nine tests were made easier, some to suit the code

Status: open

Found in 0.4.0 by a reader of the commits and the design journal. Its class is model-labelled.

I found no mention of a second reader for any of these.

| Commit | Before | After | A failure first? | As strict? |
| --- | --- | --- | --- | --- |
| e0f22ae5 | A shrunk schedule gives the same failure without the easier of two defects | Only the same signature, until it is polished | Apparently | No. A worker's file can lean on another bug |
| c79410f0 | A true fix passes beside a second panic in the same runs | That panic comes only in other seeds | Apparently | No. The first form is no longer tested |
| d1e04861 | The shrinker's test adapts each failure to its fix, and counts stale answers | It measures nothing, so none can pass | No | No, but it asserted nothing of that count |
| 72c54346 | 800 runs of lock handoffs | 80 pinned seeds | No | Only while logs stay the same. Nothing checks that they meet a hard handoff |
| 1f9a12f0, ad2297d4 | The example's kept regression was stale | Confirmed by hand, twice | Yes | No. It has no measurement |
| b10285f0 | Families were judged by connected peers | By the peers that a lookup returns | 24 of 60 seeds | No, but a documented defect of the crate explains it |
| 593cdde6 | The last round of hole punching came at 139 s | At 379 s | 2 of 85 | No. It was traced in the logs |
| 39f8d5b4, 04190477 | AutoNAT listened on the wildcard, and got its server once | On its own address, and twice | 2 of 12 | No. "We did not run it on Linux" |
| 62643c1e | Meant to show that an executable's stall has no line | It has no line of seedbed | Apparently | No. 5aa32931 added the strict form, ignored, as JL4 |

- **Class:** Wrong failure?
- **Evidence:** e0f22ae5, c79410f0, d1e04861, 72c54346 and others
- **What would settle it:** Run the earlier form of each

No fix has been tried yet.
