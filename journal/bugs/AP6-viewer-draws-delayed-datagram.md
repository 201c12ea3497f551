# AP6. The viewer draws a delayed datagram as undisturbed

Status: open

Found in 0.4.0 by a tester of the pages. Its class is model-labelled.

- **Class:** Wrong answer
- **Steps:** View `out/network-6-*.failure2.polished.seedbed`, and the arrow from event 55 to 73
- **Expected:** Amber, as the legend says, since decision 56 delays it
- **Got:** It looks undisturbed. `drawFlight` does not look at the row of a delay or a hold

This was seen in Chromium. `L` is `--package larkspur`, and `C` is `--package canaries`. `out` comes from `run network L --seeds 0..40 --set defect=duplicate-part-counted,parts-mixed-across-restart`.

No fix has been tried yet.
