# AP4. A report counts one defect as several distinct failures

Status: open

Found in 0.4.0 by a tester of the pages. Its class is model-labelled.

- **Class:** Wrong answer
- **Steps:** `run network L --seeds 0..40 --set defect=parts-mixed-across-restart`, or `run sessions C --seeds 0..12 --set bug=crossed`
- **Expected:** One failure, or no claim that they differ
- **Got:** "2 distinct failures" for one defect. In the second, all are one panic at one site. Listing `6bf9e5c99e` for `out` leaves the count at 2

This was seen in Chromium. `L` is `--package larkspur`, and `C` is `--package canaries`. `out` comes from `run network L --seeds 0..40 --set defect=duplicate-part-counted,parts-mixed-across-restart`.

No fix has been tried yet.
