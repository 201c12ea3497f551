# UG4: A worker whose whole file system hangs holds up a sweep's audits

Status: open

**Found by** a tester of [UC4](UC4-hung-disk-takes-a-workers-slot.md)'s fix. It was there before.

**How it showed.** Of two machines, one had its data on FUSE, which was paused after the build was cached. Forty audited passes took 279 s and not 1 s, and SIGTERM had not ended that worker after 20 s. The sweep ended rightly.

**Cause.** By reading, a slot blocks on the cached build's file, where no limit or cancellation reaches it. Its audits then wait twice the wall limit for a copy beside their author.

**Fix.** None, and none was built, for want of time. Such a thread cannot be ended, so the worker would have to give up its slot, report in its place and ignore a late answer. That changes the rule that every task gets exactly one answer.

**Test.** The expected failure `ledger/worker-on-a-silent-file-system.py`.
