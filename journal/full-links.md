# Heartbeats on a full link

## The problem

On real machines whose coordinators' links were capped at 20 Mbit/s, there were eight elections a minute, and a 40 MB submission hung.
Heartbeats already had connections of their own, so they were not waiting behind entries inside seedbed.

[`benches/slow-links`](../benches/slow-links/run) caps three coordinators in network namespaces, and keeps their links full from 24 workers.
**Its first version reproduced nothing,** with queues of 100 ms, 1 s and 4 s. The queues were attached to the senders' own interfaces,
where Linux probably keeps them short by holding TCP back. With a router in front of each coordinator, a 3 s queue gave 32 elections.
So the cause is the queue in the network. Bulk traffic fills it, and a heartbeat waits there for longer than the election timeout.

## Options

Only the last was built.

- **Longer or adaptive election timeouts** slow every real failover, and leave all other messages waiting for seconds.
- **Smaller batches** had [been tried](ledger.md#elections-that-nobody-caused). They bound one sender, and builds and uploads not at all.
- **A fixed small send buffer** bounds every sender, but also caps a fast link between distant sites.
- **A send buffer sized by time.** Each socket may have in flight what it lately delivered in 100 ms. If the queue grows longer than
  that, every socket on the link shrinks, so the bound does not depend on their number until each is at its floor of 32 KiB.

A client also used to send its whole build at once. It now has at most 2 MiB unanswered.

## Measurements

One trial each, with Reno unless noted, on a busy 32-core machine. The rates are verdicts a second. "After" also has the workers' own
pacing of their reports, and we did not measure the two changes apart.

| | Queue | First 20 s: rate, longest gap | While submitting: rate, longest gap | The submission took | Elections |
| --- | --- | --- | --- | --- | --- |
| 62799eb | 3 s | 137, 9.6 s | 0, 120 s | Over 120 s | 32 |
| 62799eb | 200 ms | 438, 6.3 s | 690, 8.1 s | 108 s | 0 |
| After, two trials | 3 s | 531, 2.6 s; 559, 1.3 s | 244, 2.4 s; 218, 2.9 s | 66 s; 67 s | 0 |
| After, BBR | 3 s | 597, 2.1 s | 261, 3.2 s | 71 s | 0 |
| After | 200 ms | 544, 1.6 s | 230, 3.6 s | 64 s | 0 |

In the last two trials with the 3 s queue we also counted bytes. The leader sent 19.9 Mbit/s at first, and 18.6 and 19.4 during the
submission, so the link is the limit. Two copies of the build alone need 32 s of it.

On a fast path the cost is small. Submitting a 107 MB build over loopback took 2.4 to 3.2 s before and 2.8 to 3.4 s after, in four
trials each, although the later binary was less optimised. One further submission, beside a running worker and a compiler, took 9 s.

## The five elections of the million-run sweep

The same cause fits, but is not proven. Of the squeezes tried then, only a full link deposed a leader, and a deposed leader followed its
successor within 50 ms, so it was not stuck. That sweep has not been repeated with pacing. A thousand workers that all report at once
can still have 32 MiB in flight, which is a quarter of a second at 1 Gbit/s.
