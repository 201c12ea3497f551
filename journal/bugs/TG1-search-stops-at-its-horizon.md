# TG1. A complete search misses the orders of a timer that is set after its part has ended

Status: open

**Found by** a tester of the fixes to searches, ids and shrinking.

**How it showed.** Four scenarios were complete and passed, after 1 to 9 attempts, while `guided` failed each. The timer was set by a
datagram in flight at the part's end, by another timer, by a late copy or by a boot.

**Cause.** S1's fix sets the horizon once, from what is pending when the part ends. What those events set later does not extend it, and is a
gap only if another part follows.

**Fix.** None yet. Extend the horizon when such a timer is set, or name a gap if one is pending at it.

**Test.** Expected to fail: `tests/open-bugs/searches/after-the-part.sh`.
