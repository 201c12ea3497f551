# Checks that judge any discovery node

## The problem

A planted bug is easy to catch if it may report itself. The checks had to catch real misbehaviour in code that we did
not write, from outside, through encrypted packets, with no false alarm under faults that touch half of all datagrams.
They also run on every event of a five-million-datagram storm.

## What a node must say

Three options:

| Option | Why not, or why |
| --- | --- |
| Decrypt and parse the packets | Ties the harness to one wire format and needs every key. It still cannot see what a node *concluded*, such as "this reply is complete" |
| Read the node's tables and sessions | Impossible for unmodified code, and a snapshot misses what happens between two looks |
| A few events, plus labels on datagrams | Chosen. An adapter can supply a subset, and the rest is reported as not exercised |

Events carry 48 bits of an id and 8 bytes for a record. A reply of 16 records costs 130 bytes at each end, beside more
than 2,000 on the wire. A single digest of the whole reply would be smaller, but could not say which records were
missing, tell a stray record from a lost one, or let the shrinker rebuild the responder's table.

Two facts that look like events are derived instead, so a node cannot get them wrong. A handshake answers the challenge
that its sender was handling when it first sent those bytes. An answer belongs to a request only if the datagram being
answered left after that request began. The second is what catches ids reused after a restart: both ends agree on the
id, and only the send time shows that the question came from an earlier boot.

## Excusing a failed request

"Requests between live nodes succeed" failed a correct model of the protocol in 8% of runs at 1% loss, and in all of
them under dense faults. Checking only the calm tail never misfires, but it misses any bug that heals, and makes every
catch cost a whole run. So the check excuses disturbed pairs, and the question is how narrowly.

The first idea was to excuse any fault on the link and any restart of either node within the settling time (3.5 s for
the reference node). Under dense faults a node restarts about that often, so little was left. Two narrowings:

- **A restart on a quiet link is no excuse.** It leaves only a lost session, as a restart long ago would.
- **One lost datagram is no excuse**, between nodes that promise to retry.

Each was switched off in turn, at 50 nodes. "Judged" is the share of requests before the calm tail that the check
judged (four seeds). The last three columns are runs out of 24 that caught the defect under `guided`.

| Excuses | Judged: `plain` | `dense` | `guided` | `challenge-not-resent` | `parallel-openers` | `crossed-handshake-keys` |
| --- | --: | --: | --: | --: | --: | --: |
| Both narrowed | 71% | 8.9% | 3.3% | 24 | 21 | 18 |
| Any restart excuses | 44% | 3.8% | 1.7% | 10 | 11 | 12 |
| Any loss excuses | 67% | 8.5% | 3.2% | 0 | 15 | 18 |

The rule about one loss hardly changes how much is judged, and yet it is the only way to see a challenge that is never
resent: that bug needs a loss, so any check that excuses losses is blind to it. The 3.3% also says that a strategy
which disturbs every pair hides liveness bugs from itself.

A latency within the base range is not a disturbance, even when a schedule dictates it. The shrinker turns seeded
latencies into explicit decisions, and would otherwise excuse the very failure that it is shrinking. At first any hold
counted, until a report showed that the check had judged nothing in the scripted crossed handshake. A brief hold is
only a reordering, so now a held datagram counts while it is held, and afterwards only if it arrived late. The table
above predates this, and later tuning of `guided` and `dense`.

## Checks that survive shrinking

The shrinker removes nodes and requests freely, so no check may assume a connected network or a finished bootstrap.
"A lookup finds the 16 closest nodes in the network" is false for a correct node whose only neighbour was removed. The
check asks only for the closest among those that the lookup's own replies named. Each rule of `recovers` likewise asks
only what the node has the means to do. `examples/larkspur/tests/subsets.rs` replays random subsets of real schedules.

A pair's conversation depends on the responder's table, which the removed nodes filled. In the model, replacing lookups
with direct requests reproduced only 18 of 32 failures once reply size depended on the table. So an answer has a
stand-in, "learn these nodes", which signs records for nodes that never run. The whole list is one decision. An
identity depends only on the seed and the node's number, so those records have the same ids and distances as before.

The stand-in is weakest where the *order* of a table matters, as in `parts-mixed-across-restart`. One such failure at
200 nodes hardly shrank at all (198 nodes left), and we did not establish why. We guessed that leaving the asker out of
the list shifted the parts. Over 16 later failures at 100 nodes it made no difference: all ended at 4 nodes or fewer
either way, with a median of 9 decisions. The asker stays in, because that is less code.

## Cost

- The first version updated a table of links at every send, to know which were busy when a node crashed: a cache miss
  for each datagram, about 3% of a storm's profile. Now each node keeps a short queue of its own recent sends, and a
  crash marks the links. That also removed a counter that had ordered restarts against sends at the same instant.
- A set of every nonce would be five million random writes. While each key's nonces rise none can repeat, so uses are
  only appended to a list, which becomes a set at the first nonce that does not rise.
- Each node has one alarm for its earliest deadline, not one for each request.

## What the hunt found

We expected to spend most of the time on false alarms, and met none in the first 41,000 runs of the correct node (3 to
50 nodes, all four strategies). The excuses had been derived from the node's declared timeouts before any run, which
probably explains it. All 21 defects of the time were caught on the first try.

One run never ended, and we nearly missed it: our script counted failures, and the run showed only as 1,200 passes out
of 1,201. It was a real bug. A request remembered only the last challenge that it had answered, so copies of two
challenges arriving in turn each caused a new handshake. Each handshake resent every open request, and each of those
drew another challenge. One pair went from about 200 to 200,000 datagrams per half second within a virtual second. No
stock check bounds traffic, so it takes the limits on an attempt to turn such a run red. The node now answers each
challenge once.

The first failure stories were unreadable, with hexadecimal tags and one `Encrypted` line for each datagram. The kit
now words its events itself, with nodes' names.

## The one false alarm

One run in a night of 40,000 failed `reply-whole` on the correct node. We guessed that two answers held the same records in another
order, and sorted them; the replay still failed, and the check excuses that case anyway. The answers really differed, in one record's
sequence number: 5,235 against 70,771, which is 65,536 more. A record's tag kept only 16 bits of it, so the check saw one answer twice. A
node that loses its disk takes its number from the clock, and any jump is then as likely as any other. Tags now keep 32 bits.
