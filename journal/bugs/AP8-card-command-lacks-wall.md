# AP8. A card's command lacks `--wall-limit`, so it does not repeat the run

Status: open

Found in 0.4.0 by a tester of the pages. Its class is model-labelled.

- **Class:** Broken promise
- **Steps:** Copy a card's command from AP2's report
- **Expected:** It repeats the run, and the card names the limit
- **Got:** The command lacks `--wall-limit`, and prints "Not reproduced" and `PASS`

This was seen in Chromium. `L` is `--package larkspur`, and `C` is `--package canaries`. `out` comes from `run network L --seeds 0..40 --set defect=duplicate-part-counted,parts-mixed-across-restart`.

No fix has been tried yet.
