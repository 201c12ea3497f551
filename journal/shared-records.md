# One copy of each record

## The problem

After the work in [reference-node-speed.md](reference-node-speed.md), `storm` took 1.7 times as long as madsim's echo storm. On a newer
processor (AMD family 26) it was 2.5 times: 17.8 s against 7.1 s. madsim's small state gains more from a faster core than our
370 MiB do. This file covers the node's own bookkeeping. [Cryptography](cost-of-cryptography.md) and [the checks](cost-of-checks.md)
have theirs.

A storm relays 500 distinct records 14 million times. Each copy was hashed, found in the memo, unpacked, and copied into a reply, a
lookup and perhaps a table. So every node kept cold copies of the same 67 KB. We had been tuning how fast those copies were fetched.

Figures are processor seconds of `storm`, seed 1, for two builds running at once on one busy core. No change altered a log hash.

## Options

| Option | Outcome |
| --- | --- |
| Let the memo return a shared, typed value | It would be general. But only bytes may cross a node's boundary, and a private heap cannot point into another. Not built |
| Remember whole parts in the memo | Parts differ with every table. Not built |
| **A pool in the node's crate, in front of the memo** (chosen) | 21.0 s to 19.2 s, and 370 MiB to 317 MiB. It takes only what the memo returned, so it is empty on real UDP and with `sharing=false` |

Records are now pointers, so a bucket became three short lists and a restart leaves a third as much behind. The price is that this
node's heap differs with sharing on and off, which the memo alone never causes. Nothing in the node looks at an address.

## Waiting for memory, again

| Change | Before | After | |
| --- | --: | --: | --- |
| Requests boxed behind a short list; a lookup searches four bytes a candidate | 17.7 | 17.4 | Taken |
| Count the parts that are *announced*, not those handled; records hold their bytes in place | 15.7 | 15.0 | Taken |
| Fetch an answer's likely buckets; step a nonce as one word; read the own record only for a PING | 11.8 | 11.5 | Taken |
| Sign records and derive node keys through the memo (`network`, 20 seeds) | 7.9 | 7.4 | Taken |
| Fetch the next request's session one event earlier | 13.4 | 13.7 | `next-session-early` |
| Sessions in one table, so that a single fetch finds one | 11.7, 11.4 | 11.6, 11.5 | `sessions-in-one-table`; also 100 MiB more |
| Fetch for eight events at once, so that page walks overlap | 11.8, 10.7 | 12.0, 11.0 | `prefetch-in-batches` |

The last three are in `experiments/memory-waits`. Rows do not chain, because other work landed between them.

## The last twentieth

These were measured the same way, on two cores at once, while the machine's load varied twofold. Together the four that were taken went
from 18.5 s to 17.6 s and from 17.7 s to 16.9 s, and from 249 MiB to 215 MiB.

| Change | Before | After | |
| --- | --: | --: | --- |
| Borrow buffers from the thread; write an answer's records straight into the datagram; search challenges by a summary | 9.15 | 8.92 | Taken |
| A session in two cache lines; its list grows fourfold; the index is rebuilt from its own hashes | 9.28, 9.35 | 9.19, 9.22 | Taken; 14 MiB less |
| One entry in the memo for a handshake, holding its derived keys, in place of a signature and an agreement | 14.6, 13.4 | 14.4, 13.2 | Taken; 20 MiB less |
| Unmask the usual header at a known length; a lookup's distances without an iterator | 15.6, 17.1 | 15.5, 17.0 | Taken |
| The smaller session, compared by rebuilding its address, and with the old rebuilding of the index | 9.73, 9.36 | 9.88, 9.56 | Slower than the large one |
| Skip the table for a relayed record that is no newer than its oldest entry | | | It hardly ever applied: numbers start from the clock, so each node's differs |
| Check a bucket for a relayed record without branching, and count a lookup's closer candidates without searching | 8.58, 9.03 | 8.84, 9.31 | The bucket's time only moved to its caller |
| Fetch the next session's slot only once the lookup has chosen it | 10.4, 10.6 | 10.4, 10.6 | No gain |
| Test a record's distance against those asked for without branching | | | No change in the profile |

## Wrong guesses

- **That the node's prefetching worked.** It fetched a lookup when a reply lacked one part. But links keep order, so most last parts
  arrive a nanosecond after the one before, and the guess was made two events too early to be true.
- **That a prefetch is free.** With one table, the wait simply moved onto the prefetch instruction: 0.22 s for 2.2 million. A chase
  through 4 MB takes 14 ns a load when packed, and 156 ns with each line on its own page, even inside a huge page. So the cost seems to
  be the translation, and the processor waits for that. Only touching fewer pages helps.
- **That eight bytes of a signature's `r` identify a record.** `r` depends on the signer's nonce alone, so two records signed with one
  nonce made two different parts look like a repeat. A review caught it, and the fingerprint now comes from `s`.

## What is left

The profile is flat: no function has 5%. Real cryptography is about a quarter. Each request still waits for a cold page at either end,
for its session. We had thought `nonce-unique`'s two misses as hopeless, until [a fetch at the moment of emitting](cost-of-checks.md) hid
most of them behind the sealing. So a prefetch does pay, where arithmetic follows it. The kernel's first touch of each page is 5%.
