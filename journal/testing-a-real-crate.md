# Testing a crate that we cannot change

## The problem

The reference node's defects are ours, and so are the checks that catch them. Code written by strangers is the fairer
test. But the `discv5` crate's API shows little: a call's result, and a few events about the table. With those alone, only
the checks on deadlines and success could bind. The checks on split replies, handshakes and nonces need to know what was
answered and accepted, and every packet is encrypted.

## Seeing inside

| Option | Outcome |
| --- | --- |
| Read headers only | Tells a challenge from a handshake from "a message". No parts, no answers. Not built |
| Parse the crate's log for everything | Takes the crate's word for what it did, and ties each check to its wording. Not built |
| Decrypt with the node's own key | Works for half of the sessions: an initiator's keys come from an ephemeral secret that never leaves the crate |
| Decrypt with every node's key | Chosen. The recipient's node key gives the same shared point |

The tap uses the reference node's codec, so each run also tests one implementation's bytes against the other's. That showed
by accident that 0.7 and 0.8 encode TALKREQ wrongly: those packets came out unlabelled.

"Accepted a handshake" is also read from the wire: the node writes under that handshake's keys. The crate's own
`SessionEstablished` fires on the initiator too, before anyone has accepted anything, and not for a peer whose record has
the wrong address.

One fact is not on the wire in time: which request id belongs to which call. The adapter takes it from one log line, which
is the same in all four releases.

**That gave our first false alarm.** The adapter matched the line by peer and query. In 1 run of 200, a lookup asked the same
peer for the same distances at the same instant, took the command's id, and `reply-matches-request` failed. Commands now
repeat their last distance, which no lookup does. A script written to force the mix-up passed without the fix, so it was
deleted, and the recorded schedule is kept instead. Then 1,000 runs gave no alarm.

**The second hid among real failures.** Of 13 refused handshakes, the crate's log explained 12. In the last, the adapter was
waiting for its disk, and answered a TALKREQ 5 ms late, so the handshake looked refused. The crate's events now have a loop of
their own. A check that fails for a known reason still needs every failure read.

## What it found

The first eight seeds all failed, on three different checks. `docs/findings.md` has six defects. Five came from the stock
scenario, and one from reading the source, in a place where the stock checks are blind.

Common defects hide rare ones. With every check on, 100 runs of 20 nodes ended at `reply-whole` (76),
`undisturbed-request-succeeds` (16) and `record-monotonic` (8). The worst defect, a request that never ends, showed only with
its check alone, in 2 runs of 12. The refused handshake took 12 of 150. We had listed that check as one that the crate keeps, on
the strength of 12 runs, until a mixed network failed it.

`network` keeps every check on, and so nearly always fails. A default that passed would say something untrue of the crate.

Findings are kept as scripts, since the strategies were still changing. Each has a twin without the trigger that must pass.
A twin earned its place at once: the script for duplicate parts was failing because it counted nothing, not because of the
duplicate.

## Fitting 500 nodes in the time limit

About three quarters of a run is the crate's elliptic-curve arithmetic, mostly checking each record's signature every time that
it arrives. The limit is 90 s. Times are processor time on a shared, busy machine, so they are rough.

| Tried | Datagrams | Time |
| --- | --- | --- |
| Stock faults, joins only | 455,000 | 123 s. The strategy restarted nodes 2,180 times, and each joined again |
| No restarts by the strategy, one try at joining | 66,000 to 183,000 | 19 to 50 s, but the cheap runs were cheap because joins had failed |
| Joins retried until they find someone | 250,000 to 287,000 | 60 to 78 s |
| The same without duplicates and delays | 217,000 to 275,000 | 51 to 78 s |
| The same under `plain` faults | | Over 90 s |
| Joins that end at 4 nodes in place of 16, and 2.5 times the other lookups | 107,000 to 123,000 | 22 to 32 s, under `guided` or `plain` |

We guessed that faults were the cost. They were not: a calmer network has fuller tables, so longer replies and more signatures.
The size of the join was the lever, and it belongs to the application, so the crate keeps its defaults.

One codegen unit for `k256` saved 10 to 20% in two paired runs. A prototype cached signature checks across nodes with the linker's
`--wrap`, and ran four to five times as fast with the same log. It needs mangled names and two link passes, and the crate would no
longer be quite unmodified, so it was left out.

## Old releases

A trait over releases would need a method for each call, implemented by a macro. Instead `node.rs` is included once for each
release, and a parent module names the crate. The releases differ in one argument's type. They have a package of their own, so
that `--package sigp-discv5` compiles one release and not four.

## Moving the tap into a crate

The adapter had 691 lines, and imported the reference node for its codec. Most of them had nothing to do with this implementation, yet
every other one would have had to copy them. They are now `seedbed-discv5`'s `Reporter` and `Tap`, behind the feature `adapter`, so that
a node which wants only the codec does not link the simulator. The adapter has 272 lines. Of the code that read request ids from the
log, only the parser of the crate's one line stayed behind.

The log hashes of 100 runs of `network` (4 to 12 nodes, one or two sends, the three checks that let a run reach its end; 435,480
datagrams) were the same before and after. That took some care. The tap lives in the node, where each new `HashMap` takes the next
hash key, so the new code makes the same maps in the same order.
