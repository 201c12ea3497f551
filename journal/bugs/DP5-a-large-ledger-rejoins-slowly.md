# DP5. After a power cut, a coordinator with a ledger of 5 GB takes 10 s to rejoin

Status: open

**Found by** a night on 320 cores, read by a tester, a model. Class: a stall or a crash.

**Cause.** It was not traced. The manual's 1.2 s is from cached files.

**Left to try.** Profile it with a cold cache. No fix has been tried.

No case: none has been written, since it needs a ledger of 5 GB and a cold cache. It was seen twice in one night.
