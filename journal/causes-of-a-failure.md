# The causes of a failure

The page first showed one chain of causes: the input that a node was handling, that input's send, and so on. On two real
failures of the reference node it explained nothing.

- A missed deadline (`request-stranded`) had no cause at all, because nothing happens at a deadline. Its message named a
  request, but that row was hidden as routine, 2,200 rows up.
- "A complete reply lacks records after its sender restarted" had a chain without the crash, the boot or the lost part.
  Those matter by what they prevent, and no chain of activations passes through something that did not happen.

## Naming the earlier event

| Option | Result |
| --- | --- |
| The page looks for the time and request number in the message | Not built. It would work only for the stock checks' wording |
| A failure gives an `EventId` | Not built. A node's events share the id of their input, and a lookup starts several requests in one turn |
| A failure gives a node and a time | Not built, for the same reason |
| A failure gives a position in the log | Chosen. It is exact, costs one integer for each open request, and is not in the log's hash |

A position is valid for one log only. That is no loss, since the original and the shrunk schedule each store their own
failure. They often name different requests: in one run the original was about n177's request 20, and the shrunk schedule about
n254's request 1.

The kit sets the subject in two places rather than in each check: where a request or lookup ends, and where a duty
becomes overdue. A wait has no request, so it names the event that came too early, or the scenario's latest command.
`nonce-unique`, `record-monotonic` and windows name nothing yet.

## Which faults mattered

Only a replay without a fault can say whether it mattered, and the shrinker has already made those replays. So in a
schedule of at most 18 decisions, every decision is a cause. For the original, the page takes the faults among the failure's
nodes since the subject. For `parts-mixed-across-restart`, the causes are then 26 of the shrunk schedule's 97 events and 48 of the original's
4,351, with the crash, the boot and the lost part in both.

That rule is weak where the strategy has concentrated on one pair. In a `request-stranded` run of 500 nodes, the two nodes
had 3,038 rows between them. The first version listed the request among the faults, newest first and cut at 40, and the
screenshot showed only delays, holds and duplicates. The subject now has its own heading, and losses, crashes and partitions come before
those. The same screenshot showed the lanes solid with arrows whose ends were both out of sight; those are no longer drawn
when there are more than six. The invented logs of the browser tests had shown neither problem.

With several causes for an event, Right no longer has one answer, and it never undid Left when an input had several effects.
The page keeps the trail of Left's steps instead.

## Rows that can be read

At 800 pixels, a panel of 300 and lanes of up to 380 left about five letters of each row. Moving the panel below and
narrowing the lanes was not enough, since a reply of 16 records takes three or four lines even at 1,280. Rows now wrap. SVG does not
wrap text, and the arrows need the height of every row, seen or not, so the page measures text on a canvas and still draws only the
rows in sight. Pages with 4,297 and 10,000 events opened in 0.3 to 0.5 s in headless Chromium, on a heavily loaded machine.
