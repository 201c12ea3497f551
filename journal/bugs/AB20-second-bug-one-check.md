# AB20. A second bug of one check is folded beneath the first

Status: open

Found in 0.4.0 by a reader of the commits and the design journal. Its class is model-labelled.

- **Class:** Wrong answer
- **Evidence:** 4293bd64, grouping-failures.md
- **What would settle it:** Two defects of one check, of which one is in every run

No fix has been tried yet.
