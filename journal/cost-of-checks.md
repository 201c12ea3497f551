# What the stock checks cost

## The problem

In a profile of `storm` (17.8 s, 5.1 million datagrams), the kit and the coding of its events took about 3.3 s. Nearly
every hot instruction was the first use of a load. Between two events at one node the run touches more than the
second-level cache holds, and on our shared virtual machine a miss there costs 80 to 240 ns. So the unit of cost is a
cache line that is waited for alone.

Two things could not change. A check must fail at the same event, because the log hash of a failure ends there. And an
event's encoding is hashed too. The first rule divides the work: what can fail must be done now, and everything else may
wait.

## What was done

Times are the milliseconds that `perf` gave to those functions in one `storm`, with fat LTO, on a machine that was busy
with other builds. They drift by about 10%.

| Change | Before | After |
| --- | --- | --- |
| `nonce-unique`: a table that probes its entries, for one miss in place of two; no digest for each use | 860 | 520 |
| Open requests behind a short index, with the first answer inline; the peer and the excuses worked out once for each ending; what the ending reads is fetched while the reply's parts arrive | 1,120 | 590 |
| Answers filed eight at a time (part of the row above, after it) | 300 | 110 |
| Parts of split replies taken in 128 at a time, and sends 256 at a time; challenges searched through 8-byte briefs | 740 | about 300 |
| `lookup-finds-closest`: most named peers are dropped by one table look-up | 190 | 80 |
| A record's bytes encoded as one run, which postcard writes the same way (in `network`, 500 nodes) | 65 | 16 |

Then the same tree was built with the old kit and with the new, and both were run at once on one core:

| Run | Old | New |
| --- | --- | --- |
| `storm`, seeds 1 to 3 | 12.1, 11.8, 11.0 s; 359 to 362 MiB | 10.9, 10.2, 9.9 s; 336 to 349 MiB |
| The kit's share of it, by `perf`, twice | 2.5 and 2.9 s | 1.7 s |
| `network`, 50 nodes, three sets of ten seeds | 2.80, 2.99, 2.68 s | 2.72, 2.92, 2.61 s |
| `network`, 500 nodes, seeds 1 to 3 | 4.99, 4.49, 4.78 s | 4.97, 4.44, 4.77 s |
| sigp's `crowd`, two pairs of seeds | 44.5, 48.3 s | 44.6, 48.3 s |

The aim was 0.9 s, and it was missed. `network` gains little: it has a fifth of the datagrams, and a crash every 200 of
them empties the batches. In `crowd` the kit is 0.4% of the run.

Besides the tests against plain models, every defect was run on three seeds with both kits. The log hashes, messages,
shrunk sizes and counts of races were the same.

## Remembering nonces

To tell a resend from a reuse, the tag of every encryption must be kept for the whole run: four random bytes. The key
and the nonce can be implied. Uses of one key come in streaks, and a nonce is usually the key's last plus the same step
as before, so a streak is a key's number and a length. Other nonces are listed whole. That is about 6 bytes a use, down
from 12, and the list is read back only if some nonce fails to rise.

What remains is one miss for each streak, 2.2 million of them, to learn the key's last nonce. It cannot wait, since it
can fail. We thought that it could not be fetched ahead either, since the event is the first to name the key. But the check runs
only after the node returns, and by then the node has sealed its other parts and the log has hashed them. So the simulator now
shows the kit each event's bytes as it is emitted, and the kit fetches the key's slot. In the profile the check went from
430 ms to 130, of which the fetching is 80. The whole `storm` gained less, about 170 ms or 2%. That build also grew payload
buffers only as far as needed.

- **A filter small enough to stay in the cache**, of one byte for each key, lets the exact table be updated later. It
  cost 490 to 600 ms against 510 to 570 without. We had guessed that 1 MiB would live in the third-level cache, but
  reading that byte took 130 to 180 ns, nearly as long as the 12 MiB table. It is in `experiments/nonce-ceilings`.
- **Placing keys by pair of nodes** would let an answer's key be fetched when the request arrives. It needs a second
  table to prove that a key is new. We estimated a gain of 1.6% in `storm` and a loss in `network`, and did not build it.

## Wrong guesses

- Decoding events looked like 400 ms of postcard. Three fifths of it was three wide loads of bytes just stored, each of
  which waits for all earlier stores to finish, including those that missed. Batching and fetching ahead the kit's own
  writes took 150 ms off the decoder without touching it. Its allocations were only about 30 ms, so they stay.
- Fetching a receiver's list as each part was noted saved 40 ms of 260. Finding the list's address was itself a miss, and
  the fetches stalled too. A tight loop of fetches over a whole batch is what worked.
- Fetching both ends' state at every delivery changed nothing. It is used too soon afterwards.
- We doubted that fetching during a reply's parts paid for its 200 ms. Without it the kit took about 15% longer.

## Long runs

`network` with 500 nodes for five minutes came close to the 2 GiB limit, and we suspected the checks' memories. A count
of the heaps' blocks near the end of such a run says otherwise:

| Holder | MiB | Grows with |
| --- | --- | --- |
| The decisions applied, which a failure's schedule needs | 448 | Faults: 112 bytes each, in a list that doubles |
| Nodes, nearly all of them crashed lives, which are never dropped | 335 | Restarts: 21,000 |
| Steps, both waiting and taken | 128 | Prompts and faults |
| `nonce-unique` | about 35 | Encryptions and keys |
| Disturbed links | 14, now 8 | Pairs of nodes, not time |

Crashed lives were about three times as large before nodes shared their records, and the run then peaked at 1,670 to
1,690 MiB. Afterwards 100 seeds of 100 passed, at 1,030 to 1,090 MiB; later speed work has made that about 1,220. At
six minutes the list of decisions doubled again, needed 1,344 MiB while it was copied, and ended the run.

The decisions are now kept in pieces of 65,536, and joined only for a failure. Seeds 0 and 1 then passed six minutes at
1,460 and 1,476 MiB. At eight minutes one peaked at 1,934 MiB and the other did not finish. [Later changes](long-runs.md) took that to fifteen minutes.

## Why all this was taken out again

The tables, batches and fetching above gave a storm of the reference node 10%, and a run of the real crate nothing that could be measured.
They made the checks hard to trust, and the fetching let safe code read freed memory. The checks now use plain maps and lists, and are
800 lines shorter. `nonce-unique` keeps a map of nonces for each key. The old design can be read at commit 62799eb.
