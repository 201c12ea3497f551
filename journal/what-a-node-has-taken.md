# What a tapped node has taken

## The problem

Of 4,000 runs of the repaired `discv5` crate among 50 to 500 nodes, 29 were false alarms (DO1 to DO5). Each took a guess from the wire for a fact about the node: what it had read, in which order, and for which lookup.

## The decision

A reply binds a node once the node reports having taken it, or once the wire proves that it has or should have.

| Question | The guess | Now |
| --- | --- | --- |
| Whose request is it? | A lookup's that has just begun | One that was open at `RequestMade`. Without that, it is in doubt if another has just ended |
| Has the lookup taken the reply? | Yes, as it arrives, and taken back at a challenge | At `ReplyTaken`, or from the next instant |
| Is a ban owed? | As the reply arrives | At `ReplyRead`. Without such reports, if it is not challenged |
| Has the peer answered? | Not by a forged part | By any undamaged part |
| Which handshake was accepted? | The last | The one whose keys the tap saw used |

These were weighed by reasoning, and not built.

| Option | Why not |
| --- | --- |
| Only a report binds | A node that drops a reply reports nothing, and would excuse itself. `duplicate_part_counted` is such a bug |
| The adapter reports all requests, as the reference node does | The crate logs no id with a reply, and the id of every known group would change |
| A field of `Reports` | A fork that rewords its log would claim reports that never come. Each event only adds evidence, and the first `ReplyRead` stands for the promise of the rest |
| Take acceptances from the log | The crate's line is also written for its own handshakes, and not for a record that it cannot verify. The tap's answer serves any node |

## What it costs

A node with no such reports is no longer held to the requests of a lookup's first instant if another has just ended, nor to a reply in the instant of its arrival. The report counts the replies that end up unjudged.
The crate has about three more events for each request of a lookup, and its datagrams are the same.

## Evidence

The five seeds failed before and pass now. Seed 101 of `suites/sigp-discv5.toml` then showed `changed_total_hangs_lookup` under an unlisted group, since the kit remembered only a node's last odd part. Each lookup now keeps the peers that changed a total. The whole sweep of 4,000 runs has not been repeated.
