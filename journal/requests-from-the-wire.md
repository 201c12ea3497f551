# Judging the requests that a node does not report

## The problem

The `discv5` crate reports only the requests that its caller makes. Those of its lookups, its liveness pings and its fetches of records
were invisible, so `lookup-finds-closest` and three rules of `recovers` never ran on it, and no stock check could see
`duplicate_part_counted`. The tap could already decrypt what the node sent. But the wire shows only what reached a node, not what it made
of that, and this defect is exactly the difference between the two.

## Options

| Option | Outcome |
| --- | --- |
| The tap emits `RequestStarted` and `RequestEnded` itself | Not built. It has no timers with which to end a request, and `reply-whole` and `request-ends-once` would count as exercised while judging only the tap |
| Use the crate's `Discovered` events as what it made of a reply | Not built. It would be direct, but no other implementation would gain |
| Judge the order in which a lookup asks | Not built. The specification lets a lookup pick among its closest nodes, and queues reorder what is sent |
| The tap reports facts, and the kit infers the rest | Chosen. The kit has the clock, the profile, the open lookups and the faults |

The facts are an opener, a challenge or a request sent, and a whole reply arrived. The evidence of a dropped part is a lookup that never
tries a node which the part named. Duplicates end before the calm tail, so a tapped lookup is judged during faults too. That is fair only
for a reply that the node had to be waiting for, and that only one lookup can have asked for. `docs/internals/stock-checks.md` has the rules.

## What it took to catch the defect

All runs are `network` at its defaults of 50 nodes and 60 s, with `guided`, and with only the checks on lookups or recovery switched on.

| Version | Runs that caught it |
| --- | --- |
| Only live nodes are owed. A request is ambiguous if any lookup ended in the last 10 s | 1 of 9, and 0 of 12 at 20 nodes |
| Dead nodes are owed too. An ended lookup counts only for the peers that it may have been waiting on | 18 of 28, in 216 core-seconds of running |

The two changes were made together, so their shares are not known. The first version had over a thousand duplicated parts in each run,
and almost none showed, presumably because other replies named the same nodes. A lookup cannot know that a node is dead without asking it,
and the tap shows whom it asked, so there was no reason to excuse dead nodes. Joins retry every 3 s with one target, so the first rule for
ended lookups had made every retry ambiguous.

Shrinking is the dear part: those 18 failures took 970 core-seconds. Of the 18 shrunk schedules, 17 duplicate a part. The other duplicates the request, so that every part is sent twice.

## Our mistakes

The reference node runs behind the same tap, as the scenario `tapped`. Any failure of the correct node there is ours.

- **The timeout was counted from the first readable copy of a request.** The crate restarts its timer at a handshake, but the reference
  node counts from its first opener, and had given up 99 ms before a reply that looked prompt. 60 runs of 5 to 24 nodes had passed, and this
  showed only in a run of 50. The wait now counts from the start of the series of openers.
- **A request with no reply was ended at the node's next event.** The verdict was right, but the story failed at an unrelated request ten
  seconds later, which shrinking had to keep. It now has an alarm, like other deadlines.
- **One flag stood for both sources of a lookup's requests.** The kit then demanded that `request-ends-once` judge them, which the wire
  cannot allow, and `crowd` went red. `Reports::wire` is now separate.

After the first of these was mended, 200 runs of 4 to 24 nodes (4.4 million datagrams) raised no alarm, nor did 100 more after all three,
nor 30 runs of 50 nodes.

## What else failed

In 150 runs of 4 to 12 nodes, `recovers` failed five times. All five are `opener_fails_requests`, and in four the victim is a lookup's
request, which no check saw before. In 40 runs of 25 nodes with no duplicates among the faults, `lookup-finds-closest` judged 3,527 lookups
and never failed. `recovers` failed in seven, again on crossed openers. Each of those runs exercised all of its rules, 282 refreshed records
among them. So the wire showed no new defect. The classes are model-labelled, from the logs.

## Bounding the tap

The tap used to keep every challenge and session for each address. It now keeps them by peer, so the keyring bounds their number, with 16
sessions and 32 challenges for each. The session that has gone unused for longest is dropped first, since a node may keep using an old one
while newer handshakes come to nothing. The limits are guesses at more than any node keeps.
