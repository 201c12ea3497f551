# BU5. Wrong answers to a repeated 0, a 0 in the middle, a long list or a low distance before a high one still pass (what is left of BQ2)

Status: fixed

**Found by** a tester of the fixes to the discovery kit, a model. Class: wrong pass.

**Promise.** `answer-true/as-asked` (no record twice), `own-record` and `live-peers`. The list of blind spots says that prompts ask "for one twice, for 0 among others or for more than three".

**How it showed.** Four copies of the reference node each passed 100 of 100 seeds of the stock scenario:

| Defect | A request that would show it |
| --- | --- |
| A repeated 0 gives the node's own record twice | `[0, 0]` |
| 0 is ignored unless it is first or last | `[256, 0, 255]` |
| Only eight distances are read | Nine or more, with a full bucket last |
| A distance from 1 to 200 ends the list | `[1, 256]` |

**Control.** Their neighbours fail within two seeds: a repeated 256, only adjacent repeats removed, only four distances read, only the own record if 0 is asked, and a list that ends at an empty bucket.

**Cause.** `Work::odd_request` has five fixed forms, which are those of BQ2's four nodes. It draws no list at random. This was read from the code; the requests in the table were not scripted.

**Did the fix cause it?** No, the fix of BN4 and BQ2 left it.

**Fix.** The five forms are deleted. A list is now up to 256 random distances, with one to four of 0, 254, 255 and 256 shuffled in. One in eight is empty. Most are short.
That changes what most seeds of the stock scenario give, and no stored schedule.

**Test.** The four nodes are in `.ci/variants`. The tester's runs are the evidence that they passed before. They and BQ2's four each failed within two seeds, from two starts.
The reference node passed 600 fresh runs, and the `discv5` crate 200. The tester's script was run again, and is right.
