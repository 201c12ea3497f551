# AP7. Following causes in the viewer skips a reboot and an earlier boot's part

Status: open

Found in 0.4.0 by a tester of the pages. Its class is model-labelled.

- **Class:** Broken promise
- **Steps:** Press Left in `out/run-1.html` until it stops
- **Expected:** It reaches the first boot's delivered part (event 54) and the reboot (48)
- **Got:** It skips both. In Original it reaches neither the crash nor the earlier part

This was seen in Chromium. `L` is `--package larkspur`, and `C` is `--package canaries`. `out` comes from `run network L --seeds 0..40 --set defect=duplicate-part-counted,parts-mixed-across-restart`.

No fix has been tried yet.
