# TH1. A lookup that spends all its time on the same dead peers passes, since K25's fix

Status: open

**Found by** a tester of the fixes to the discovery kit.

**How it showed.** A node that asks failed candidates again without end passed 16 of 16 seeds. Release 0.2.0 caught it in seed 0.

**Cause.** The new excuse for a lookup whose time ran out does not ask whether dead nodes account for that time. Since C9, nothing else
bounds the requests to a silent peer.

**Fix.** None yet. Excuse only a lookup that asked no peer in vain more than a few times.

**Test.** Expected to fail: `tests/open-bugs/variants/retries-dead.sh`.
