# AB16. Some open bugs became limits, or were narrowed, and lost their failing cases

Status: fixed

Found in 0.4.0 by a reader of the commits and the design journal. Its class is model-labelled.

| Bug | What happened | What has no case now |
| --- | --- | --- |
| TG1, K2 | The reported cases were fixed, and the rest moved out of "A wrong pass" | A complete search passed a window of 0.5 ms in 50 in 15 of 20 tries |
| UG5 | The bound rose from 600 ms to 750 | A round trip of 750 ms, or one that grows |
| K14 | Marked as fixed, and gone from limits.md | Its entry says that an address from a prompter's other methods is still `diverged` |
| TR2, TR3, TO2, YE8 | Replaced by rediscovery | XA1 and XA2. The words of XA2 widened after testers' finds (38789b72, 5d860af3) |
| UE5 | Called a limit, and its case deleted with no fix (f291ce3d) | The refusal |
| TK8, TN4 | The fix and its tests were deleted (38f4113d). Both entries still say `fixed` | A retried key of 0.1.0 |

K17, K22, K23, K40, K41, K47, K61 and TL5 also went from `open` to `limit`. The sentence on busy loops was hedged four times after finds (b213f602, 024e83ba, 6ce61e7d, 567da38f).
The skipping of commits by `--bisect` took the place of RC5 and JB4 (0fdee841). JI1 to JI4, JK1, JL3, JL4, RD4 and WE4 were listed, in whole or part, in place of a fix.

## Now

| Bug | What has a case or a test |
| --- | --- |
| TG1, K2, XA1, UE5 | Each has an expected failure. They were run, and exit 1 |
| XA2 | Its case showed only what had been fixed, and exited 0. It now has a bound that the node shares, and exits 1 |
| UG5 | Fixed. Its case, with 2.5 s, passes, and is now `coordinators_serve_with_a_round_trip_of_two_and_a_half_seconds` |
| K14 | What its entry left is [HK1](HK1-address-in-a-prompt.md), with a case |
| TK8, TN4 | The fix and its tests came back with AA41 |
| K17, K22, K23, K40, K41, K47, K61, TL5, WE4 | Each has an expected failure, or has been fixed since. Those cases were not run for this |
| JI1 to JI4, JK1, JL3, JL4, RD4 | Fixed. RD4's case is now `a_crash_frees_the_records_that_its_node_held` |

RC5 and JB4 stay as they are: a run cannot tell those bugs from the stored one, so `--bisect` must skip.
