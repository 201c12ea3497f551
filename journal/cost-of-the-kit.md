# The cost of the discovery kit

## The problem

With its callees, the kit's monitor took 7.1 µs for each datagram of the reference node's storm, which was 29% of the run. For the
`discv5` crate it took 15 µs. A profile by line put nearly all of that on first reads of a list or a map.

All figures are from `benches/kit-share`, on a machine at loads of 70 to 230, with the builds of a comparison sharing one core. Most were
taken once. They leave out the decoding of events, and the simulator's alarms, which take 1.6% of a storm.

## The roofline

Among 50 nodes with a storm's workload, where far fewer reads miss the cache, today's kit takes 1.6 µs. That is about the floor for these rules on that
machine. The goal was 1.5 µs among 500, and **it is missed: the kit takes 3.1.** A request is about five datagrams, at two nodes that
hundreds of other turns have pushed out of the cache.

## Each change

These are the kit's µs a datagram in a storm of 10 virtual seconds, of which much is joining. The load changed between the groups of rows.

| Change | Before | After |
| --- | --: | --: |
| Each frequent kind of observation has its own inlined copy of all checks. One bit says whether a node has duties | 6.84 | 6.39 |
| A table is kept by bucket, with 16 bytes of each entry apart. `lookup-recall` sorts nothing, and heads for the target | 6.39 | 5.48 |
| Requests and challenges are found by peer, profiles are shared, sends are filed in batches, and counted nonces keep only tags | 5.48 | 4.46 |
| | | |
| The next four arrivals are prefetched, one stage each, and pairs are in a table that allows that | 5.15 | 4.16 |
| | | |
| Consecutive parts are prefetched once, and three smaller trims (20 s, mean of three seeds) | 3.29 | 3.16 |

The inlining also replaced a list, kept by hand, of the traffic that each check wanted. A new rule needs no entry anywhere to be fast, and
prefetching is optional.

| All together | Before | After |
| --- | --: | --: |
| The whole storm | 7.07 | 3.12 |
| `network`, 70 nodes, three seeds | 3.3, 6.0, 4.4 | 2.5, 3.9, 2.8 |
| `network`, 2,000 nodes, 30 s | 7.5 | 5.1 |
| 50 nodes that restart constantly | 3.6 | 2.4 |
| The `discv5` crate, a storm of 100 nodes for 15 s | 15.6 | 7.9 |

These lack the last row of the first table. For the crate, a third had gone on scanning the hundreds of requests that its tap had seen.

## What failed

The first two are in [`experiments/kit-costs`](../experiments/kit-costs).

- **All stages of prefetching as a datagram arrives,** for runs too sparse to look ahead in: 3.83 µs against 3.72 among 70 nodes, and 2.77 against 2.27
  among 20. The storm gained 0.1.
- **The two soonest alarms outside their tree,** since many are cancelled within a turn. All of its gain, 0.3% of a storm, came from knowing the
  next alarm's time, which one field now does.
- **One record for each node that holds every check's state** was not built. The checks' heap is in huge pages, so we expect a row in each of several
  arrays to cost the same lines, and checks keep their state private.

## Memory

The checks' share of ten reference nodes' growth fell from 21 MiB for each virtual hour to 9, measured between one hour and four against a run with one
cheap check. What is left is `nonce-unique`: about 100 bytes for a key, and 4 for an encryption if the node counts, or else 16 and more. It cannot be
bounded without checking less. The tag tells a datagram that is sent again from a reused nonce, and an old key that comes back is the very bug
([K21](bugs/K21-memory-grows.md)).

Near the end of the `discv5` crate's storm the checks' heap held 595 MiB. A list in place of a map for each key's first nonces made that 576. Judging by
the sizes of its blocks, half was lists of tapped requests. Boxing each request then took a storm of 100 nodes from 70 MiB to 52. The whole storm was not measured again.

## What was compared

`benches/same-endings` executes 265 attempts: each of the reference node's 42 defects four times, 49 of the correct node, and 48 of the `discv5` crate. 161 fail, with 35
causes, and every rule is exercised. Their whole endings were equal before and after: hashes, messages, counts of races and counts of
exercised rules. So were the hashes of all the timed runs. The table, the order of ids, the nonces and the alarms have property tests against plain models.

## What is left

The profile is flat. Prefetching itself is 21% of the kit. `nonce-unique` is 12%, for two misses on a key that cannot be known ahead. No other line has
3%. Among 50 to 90 nodes arrivals are mostly too sparse to be known ahead, and a timer's or a command's turn is never prefetched.
