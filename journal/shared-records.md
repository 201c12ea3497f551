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

## Wrong guesses

- **That the node's prefetching worked.** It fetched a lookup when a reply lacked one part. But links keep order, so most last parts
  arrive a nanosecond after the one before, and the guess was made two events too early to be true.
- **That a prefetch is free.** With one table, the wait simply moved onto the prefetch instruction: 0.22 s for 2.2 million. A chase
  through 4 MB takes 14 ns a load when packed, and 156 ns with each line on its own page, even inside a huge page. So the cost seems to
  be the translation, and the processor waits for that. Only touching fewer pages helps.
- **That eight bytes of a signature's `r` identify a record.** `r` depends on the signer's nonce alone, so two records signed with one
  nonce made two different parts look like a repeat. A review caught it, and the fingerprint now comes from `s`.

## What is left

The profile is flat: no function has 5%. Real cryptography is about a quarter. About a tenth is four cold pages for each request, which
no order of fetching has hidden: the session at either end, and each direction's key in `nonce-unique`. The kernel's first touch of
340 MiB is 5%.
