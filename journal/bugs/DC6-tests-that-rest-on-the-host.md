# DC6. Some tests rest on real time, on counting that must be slow, or on the network

Status: open

**Found by** a tester, a model. Class: a gap in the tests.

**Cause.** They use limits and loops in place of events.

**Left to try.** Rewrite each to wait on events. No fix has been tried.
