# AB2. Five distant coordinators once stalled for 91 s, for no known reason

Status: not a bug

It is closed as not reproduced. Nothing was fixed.

**Found by** a reader of the project's history.

**How it showed.** One measurement mentions it, with no log. It does not repeat: with five coordinators 150 ms apart on a busy
machine, 32 deaths of the leader left gaps of 2.3 to 3.9 s. Each of the two recordings also had one gap of about 20 s. In the one
that was read, every run had its verdict by then, and only audits remained. A later attempt also narrowed each connection to 2 MiB/s, at a load of about 100 on 32 cores. Its 20 deaths left gaps of 2.1 to 2.8 s, and
the longest gap in 30,030 verdicts was 4.9 s.

Two more recordings had 80 deaths and pauses of the leader, with gaps of 2.2 to 2.9 s. Each again had long gaps, of up to 28 s. The one whose logs were read began as the open sweeps ran out of runs, and ended
when the submitters, who wait for the audits, sent new ones. Such a gap is no stall, but nothing shows that the 91 s were one of these.

That makes over 130 failovers without it. Nothing shows that the measurement was wrong either, so a recurrence with a log should open this again.

**Cause.** Unknown. [AI2](AI2-narrow-link-stops-all-writes.md) could stall such a cluster, and so could [BR8](BR8-leader-loses-large-packets.md) behind relays, but nothing shows that either did.

**Fix.** None of its own.

**Test.** `fleet-faults local --coordinators 5 --round-trip 150 --only kill-leader --rounds 20 --spare-workers` tries it. There is no expected failure, since nothing is known that makes it fail.
