# AB13. A leader that is behind falls further behind: it stops attempts, and workers lose their sessions

Status: open

Found in 0.4.0 by a reader of the commits and the design journal. Its class is model-labelled.

Under load, a burst of sweeps held confirmations for 19 s and stopped 9,100 attempts. "A leader that is behind should probably stop no attempt." 078890e8 then stopped fewer.
Two trials of twenty large sweeps left half of the slots idle, and only one was profiled. A late leader makes workers reconnect, and their handshakes make it later. Cheaper curves did not remove that loop.
The benchmark's stand-ins got a window after only 40 of 1,000 stayed connected (3db65605). The published figures come from an idle machine.

- **Class:** Hang
- **Evidence:** dispatching-at-scale.md, ledger-at-scale.md
- **What would settle it:** A burst of 100 sweeps at a leader with one slow core

No fix has been tried yet.
