# Telling a failure

A shrunk schedule is small, but its log is not. Two reference nodes and four decisions gave 74 events, and a 500-node
original has 280,000 five virtual seconds in. The story has about 36 lines, and the page has one screen before the reader
must scroll. Neither may know a protocol, so both have to pick events by their shape alone.

## What to leave out

The first rule was written against an invented log: decisions, then the chain of causes, then the latest events among the
nodes that the failure names. It read well there, and badly on the first real failure. A node that feeds the stock checks
emits an event for each encryption and each stored record. Of 36 lines, 22 were emitted events, and the opener and the
challenge that explain the bug had been pushed out.

| Option | Result |
| --- | --- |
| Only the chain of causes | A race is two chains meeting, and this shows one. For a duplicated part it omits the duplicate; for crossed handshakes it is three timers and a request. Kept as the page's Causes view |
| No emitted events | Not tried: in a small user protocol they are the story (`emitted 1`, `emitted 2`) |
| Scenarios mark routine events | Exact, but only where someone has done it. The discovery kit does, by putting the text in parentheses |
| Keep the rarest kind for each input handled | The same failure in 24 lines, whole from boot. The default |

The rule applies only above 12 emitted events, and takes an event's first word as its kind. It is a guess: on its own it
kept the odd `Encrypted`. So the story counts what it hid, and the page has a switch.

Two other wrong guesses showed only on real logs. Filtering a pair by node kept everything that either node emitted while
talking to the other 48, so an event now belongs to whoever its input came from. And a "2-node" failure had five lanes,
because the survivors still write to nodes that shrinking removed.

A datagram is told once in the story, where it arrives, which halves the lines. That hides exactly the datagram that
matters most in a split-reply bug, the one that never came; hence the note on what was still in flight.

## A large run on one page

Events cost about 290 bytes each as JSON, so a storm's ten million would be 3 GB. The page holds the last 10,000 of each
schedule (2.9 MB for one full schedule; two open in 0.25 s), and only the rows in sight are drawn. Which 10,000 matters
more than how many. At 500 nodes the whole network's last 400 events gave a story of three lines.
Asking the simulator for only the named nodes' events keeps their conversation, for the price of the same single replay.
A chain of causes then stops where it leaves those nodes; `--node` widens it.

Rows are events, not time. Races turn on a microsecond between events that are 500 ms from the next, and no linear axis
shows both. Exporting to Perfetto would have saved writing a viewer, but it is not one offline file and cannot open on
the failing event's causes.

## A tally that cannot overflow into green

The tally keeps a bit for each run, so a verdict that arrives twice is counted once whatever the transport does. Its lists
stop at limits, but its totals do not, and neither do the names of `sometimes`: dropping one of those could turn a sweep
green. A million verdicts, out of order and with their JSON lines, took 1.9 s and 5 MB
(`cargo bench -p seedbed-report >/dev/null`), against the 40 s that the ledger's target allows them. Nothing was tuned.

indicatif's estimate of time left follows the recent rate. During one long shrink it went from 3 minutes to 51 in twenty
seconds, and the next verdict came ten seconds later. We use the mean rate.
