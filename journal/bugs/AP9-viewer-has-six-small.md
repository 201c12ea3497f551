# AP9. The viewer has six small faults in its walls, marks and titles

Status: open

Found in 0.4.0 by a tester of the pages. Its class is model-labelled.

AP9 is six smaller faults.

- A partition has no wall or mark if the isolated node is in the shared lane (`a_node_that_never_comes_back_fails`, seed 0, Original, event 902).
- TCP rows of the kind `news` have no mark, since `marks.js` lacks it.
- A one-way partition is drawn like a two-way one, so a delivered arrow crosses the wall (seed 6, event 50).
- With `--from`, an arrow whose send is off the page is drawn as if it took no time.
- With every group of `out` listed, the command on the card `5eb89cc0ab` replays as the group `6bf9e5c99e`.
- A known failure's page is headed `KNOWN`, and its title says `FAIL`.


This was seen in Chromium. `L` is `--package larkspur`, and `C` is `--package canaries`. `out` comes from `run network L --seeds 0..40 --set defect=duplicate-part-counted,parts-mixed-across-restart`.

No fix has been tried yet.
