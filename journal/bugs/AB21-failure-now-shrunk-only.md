# AB21. A failure is now shrunk only until it is small or its short budget ends. A quarter can stay large

Status: open

Found in 0.4.0 by a reader of the commits and the design journal. Its class is model-labelled.

With `duplicate-part-counted`, 25 of 33 failures came out small. The figure of 0.2.0, that 59 of 60 failures among 500 nodes shrink to 5 nodes and 12 decisions, left the manual and was not measured again (d8fce6a2).
Two large failures of the first night "hardly shrank". One defect still leads a report with up to nine groups.

- **Class:** Broken promise
- **Evidence:** a0a7c370, e0f22ae5, counting-known-failures.md
- **What would settle it:** Repeat 0.2.0's figure for 500 nodes

No fix has been tried yet.
