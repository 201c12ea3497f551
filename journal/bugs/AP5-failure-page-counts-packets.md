# AP5. A failure's page counts packets to removed nodes among its faults

Status: open

Found in 0.4.0 by a tester of the pages. Its class is model-labelled.

- **Class:** Wrong answer
- **Steps:** View the example of `run sessions C --seeds 0..40 --set bug=split --fail-fast`
- **Expected:** One fault behind it, the split
- **Got:** Also nine of "tcp::Syn lost: the receiver is down", to nodes that the shrinker removed

This was seen in Chromium. `L` is `--package larkspur`, and `C` is `--package canaries`. `out` comes from `run network L --seeds 0..40 --set defect=duplicate-part-counted,parts-mixed-across-restart`.

No fix has been tried yet.
