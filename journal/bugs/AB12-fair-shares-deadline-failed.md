# AB12. Fair shares and a deadline failed in the last check. Load was blamed, but that was not shown

Status: fixed

**Found by** a reader of the commits and the design journal, a model, in 0.4.0.

**How it showed.** On an overloaded machine, five of eight windows of 8 s had unequal shares, and a sweep of 30 runs got four verdicts in its 45 s.

**Cause.** A worker's queue held 2 s of processor time, which a starved worker takes far longer to get through. A newcomer waited behind it. In the dispatcher's
model, at a twentieth of the speed, a second key had a third of the starts from its 6th second to its 22nd.

**Fix.** The leader measures how much expected time each worker finishes in a second. Below half the usual pace its queue and its stretches of one sweep shrink in
proportion, and a queue that is far too long is taken back. Sound workers' queues are as they were.

**Test.** `a_newcomer_soon_gets_its_share_of_starved_workers`. It was written with the fix, and seen to fail with that switched off. The first recording was not made again.
