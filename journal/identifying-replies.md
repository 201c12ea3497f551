# Identifying replies, in place of counting them

## The problem

Three wrong passes had one root ([BN4](bugs/BN4-first-part-sent-for-every-part.md), [FR2](bugs/FR2-answers-without-request-numbers.md), [FR3](bugs/FR3-late-stray-and-early-give-up.md)). The kit reads no packets, so it took a count or an instant for an identity.
N datagrams were N parts, any reply paid every debt to its peer, and an answer was whatever left at its instant. Where that plainly failed, a flag switched the rule off for the whole node.

## The options

| Option | Why not, or why |
| --- | --- |
| Demand request numbers in every label, and report a blind spot without them | It turns red the correct nodes that followed 0.4.0's manual |
| Pair replies with answers in order | A node with workers may send them in any order |
| Compare an answer's id with the asker's open requests | A node need not report its own pings and fetches |
| **Keep what each datagram can be, and judge only what that excludes** | It needs nothing new from a node |

So a reply is a set of places, an answer has a span of time in which its datagrams left, and an unnumbered datagram has a request only where no other can be in it.

## What it showed

Copies of the reference node that send or read 200 µs late were written to test this. They found four false alarms that were older ([GK1](bugs/GK1-late-tapped-node-blamed.md)), and none in the new rules.
Until then every whole node in the tests had acted at the instant of a delivery. `manner` in `.ci/variants` keeps them.

## A wrong turn

New forms of request, and pairs of updates, first went into the declared workload. A kept regression records what its scenario declares, so each one of the stock scenario became stale.
What a strategy invents is stored in the schedule, and can change freely. It can also look at the run, which met the race more often ([AB4](bugs/AB4-default-run-was-made.md)).
