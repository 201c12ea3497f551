# When a running majority may serve

This entry has the [model's](../experiments/running-majority) results, and the designs. Running peers are [built](#what-was-built), and the mark is not. [Retirement has since been deleted](replaced-processes.md), and ranks no longer make a process count.

## The problem

A coordinator that started [asked every peer](rejoin-rule.md), since its disk may be an old copy. It skipped only a [retired](retirement.md) one. So these stalled,
although a majority was up ([K40](bugs/K40-a-live-majority-waits.md), [BU1](bugs/BU1-retired-beside-a-full-follower.md)):

| Case | Seen | Mended by |
| --- | --- | --- |
| Of three, one dies and another's process restarts within 20 s | No leader until the dead one is back | The mark, with witnesses |
| Of five, two are lost and a third's process restarts | No leader after 54 s | The same |
| Of five, two lost ones are replaced at once | Both ask for `accept_loss`, while three serve | Running peers |
| Of five, a retired one waits for another's full disk | One more death stalls the rest | Running peers, which end retirement for five |
| All that are left restart together, beside a dead one | No leader after 54 s | **Nothing.** Restart them in turn |
| A machine reboots, and the peers that run are no majority without it | It waits | Nothing, apart from retirement for three |

Trusting the disk is no option: a coordinator with an old or empty disk must catch up before it votes or answers. Two designs were proposed.

- **Running peers.** Rejoin from any peers that run and are a majority without the asker. Of three that is both, so it helps only five. Every message says which
  incarnations its sender knows, and what an earlier incarnation promised stops counting.
- **The mark.** Before each promise, note it in memory that outlives the process and not the machine. A disk that covers the mark is no old copy, so its process goes on as after a pause.

## The choice

1. **Running peers hold.** Build them, and delete retirement for five.
2. **The mark as proposed fails.** It proves that the disk is this machine's latest, and not that this machine is still the coordinator. So a restart of all beside a dead one keeps today's rule.
3. **The mark nearly holds with witnesses:** a majority must still know its incarnation as the latest, and one of them must be running. But it has [one counterexample](#what-the-witnessed-mark-costs) that today's rule survives, and a fault may cost time but never a saved verdict. So do not build it unless that case is closed. Its design stays below.
4. **Retirement stays for three,** where nothing else lets a machine reboot beside a dead one.

"Today's rule" below is that one, of 0.5.0.

## The model

It has Raft's elections and appends, and each call of a rejoin or a resumption as a step of its own. A request or a reply may be lost, or held and then delivered any number of times, also after its sender has died.
A process may crash, crash between its disk's write and its mark's, or lose its mark in a reboot. It starts on its own disk, an empty one, a copy from the beginning, or a copy from any moment.
A replaced machine keeps its disk and its mark, and its process may live on. Its address may lead to it again, and change between any two calls, which also stands for files that disagree.

| Check | When |
| --- | --- |
| A process holds all that was saved when it started, or all that its coordinator was relied on for if it resumes | Whenever one begins to vote |
| No later leader lacks a saved entry, nobody follows one that does, and no place is saved twice | In every state |
| The replaced processes that run are no majority | In every state. The faults alone never make one |
| Progress: each set that should serve does, with all its members, while nobody else answers | From every state of a search that asks for it, and at the end of such a walk |

Progress plays one fair schedule. Its demands are `everyone`, `running` (any majority that runs), `joiners` (that, and any others on any disks), `crashed` (a majority in which one runs and the others' processes have only crashed) and `all-crashed`.

A search stops where every disk that held a saved entry is bad at once, as the promise does. Walks also stop where an election that every disk had forgotten comes back, on a disk or by chance. That is a fork, on which the ledger
stalls by a check that the model lacks. Without that bound, today's rule and the mark are both refuted, in 16 and 17 steps.

Not modelled: snapshots, pre-votes, timers, the stall for two blank disks, the survey after a copy, progress under retirement or wrong clocks, and retirement for five. "Today's rule" in the model orders incarnations by number, as the design does, and not by
the ledger's lists of replaced processes. States are compared by 64-bit fingerprints.

### What held

Every state was visited, unless the last column says otherwise. "Ballots" are those after the first leader's. Unless it says otherwise, each had one entry and lost a reply only by holding it. "Mark" is the one with witnesses. The address of a replaced machine could lead to it again once its process had stopped.

| Voters | Rule | Restarts | Ballots | Also | Progress | States |
| --- | --- | --: | --: | --- | --- | --- |
| 3 | Mark | 2 | 1 | copies from any moment; 2 entries; lost replies | `everyone`, `running`, `crashed` | 12.0 million, unfinished at 10 steps |
| 3 | Mark | 3 | 1 | | `everyone`, `running`, `crashed` | 961,371 |
| 3 | Mark | 1 | 1 | 1 replaced; a held message | | 2.7 million |
| 3 | Mark | 2 | 1 | a held message | | 6.0 million |
| 3 | Mark | 2 | 1 | 1 replaced, reached again while living | | 5.5 million |
| 3 | Mark | 2 | 1 | lost replies | `everyone`, `running`, `crashed` | 220,103 |
| 3 | Mark without witnesses | 3 | 1 | | `all-crashed` | 942,747 |
| 3 | Mark, retirement | 2 | 1 | 2 entries | | 1.0 million |
| 3 | Mark, retirement, one retired at first | 1 | 1 | 1 replaced; 3 entries | | 1.4 million |
| 3 | Running peers | 2 | 0 | a held message | `everyone`, `joiners` | 520,155 |
| 3 | Running peers, mark | 2 | 0 | 2 replaced | | 567,316 |
| 5 | Mark | 2 | 0 | | `everyone`, `running`, `crashed` | 325,047 |
| 5 | Running peers | 2 | 1 | | | 20.3 million |
| 5 | Running peers | 1 | 1 | a held message | | 16.2 million |
| 5 | Running peers | 1 | 1 | 1 replaced, reached again while living | | 1.7 million |
| 5 | Running peers | 1 | 1 | | `everyone`, `joiners` | 169,184 |
| 5 | Running peers | 3 | 0 | | | 12.0 million, unfinished at 11 steps |
| 5 | Running peers, mark | 2 | 0 | | `everyone`, `joiners`, `crashed` | 265,694 |
| 5 | Running peers, mark | 1 | 1 | 1 replaced | | 3.1 million |
| 5 | Running peers, mark | 1 | 0 | 1 replaced; a held message | | 2.3 million |
| 5 | Running peers, mark | 2 | 0 | 1 replaced | | 10.5 million |

Those bounds are small for five voters, so random walks go further: 4 ballots, 5 or 6 entries, 6 restarts of three or 8 of five, two held messages, lost replies, and copies from any moment.

| Voters | Rule | Also | Progress | Steps | Rejoins | Resumptions |
| --- | --- | --- | --- | --: | --: | --: |
| 3 | Mark | 3 replaced | `everyone`, `running`, `crashed` | 42.4 million | 362,095 | 375,702 |
| 3 | Mark | 1 replaced, reached again while living | | 42.5 million | 372,495 | 434,952 |
| 3 | Mark, retirement | 3 replaced | | 42.5 million | 344,050 | 353,288 |
| 3 | Mark, retirement, one retired at first | 3 replaced | | 42.8 million | 228,867 | 245,403 |
| 3 | Running peers, mark | 3 replaced, never reached again; wrong clocks | | 33.7 million | 320,102 | 314,628 |
| 5 | Mark | 3 replaced | `everyone`, `running`, `crashed` | 29.4 million | 67,188 | 296,401 |
| 5 | Running peers | 3 replaced, reached again while living | | 44.3 million | 507,338 | 0 |
| 5 | Running peers | 3 replaced, never reached again; wrong clocks | | 44.1 million | 555,886 | 0 |
| 5 | Running peers, mark | 3 replaced | `everyone`, `joiners`, `crashed` | 43.7 million | 339,062 | 500,910 |
| 5 | Running peers, mark | 2 replaced, reached again while living | | 43.8 million | 344,022 | 544,736 |

Walks are much weaker than searches. They missed two of the weakened rules below, in 13 million steps each, which searches then refuted.

### Weakened rules

Each leaves out one part, and each is refuted. The counterexamples are shortest ones, and `results.txt` has their steps.

| Without | Steps | What goes wrong |
| --- | --: | --- |
| Passing on incarnations | 10 | The leader was the skipped peer, and goes on counting an acknowledgement that is forgotten |
| Dropping an earlier incarnation's votes and acknowledgements | 10 | The same, although it has heard |
| Refusing an earlier incarnation's messages | 11 | The acknowledgement arrives late, and counts again |
| Dropping an earlier incarnation's answers to a survey | 14 | The peer that answered forgets the asker, and then helps to save an entry with the asker's old acknowledgement |
| The third running peer | 6 | Both that answer lack the entry |
| Counting only peers that run | 8 | The third has itself just lost its disk |
| Restoring the vote | 10 | It follows a leader that it had deposed |
| Copying | 7 | It votes without a saved entry |
| A majority of witnesses, of five | 9 | The one witness is the peer that the replacement skipped |
| The witness's look at the address | 3 | Two replaced machines resume before their replacements have called, and are a cluster of their own |
| A witness that is not retired | 7 | The retired one never heard of the replacement |
| The vote in the mark | 6 | An old disk resumes, and follows a leader that it had deposed |
| The last entry in the mark | 4 | An old disk resumes without an entry that it acknowledged |
| The peers' incarnations in the mark | 14 | An old disk resumes, and trusts a replaced process again |
| Writing the mark before the reply | 4 | The acknowledgement counts, and an old disk covers the old mark |
| Keeping the mark in memory | 4 | It is restored together with the disk |
| Letting the disk be ahead of the mark | 2 | Progress: a crash between the two writes leaves the majority waiting |
| Lowering the mark before entries are removed | 5 | Progress, likewise |

Each design alone also fails the other's demand in one step: running peers do not serve `crashed`, and the mark does not serve `joiners`.

### Why the mark as proposed fails

Coordinator 1 moves to another machine, rejoins, and acknowledges a verdict. It then moves back. The first machine was never rebooted, so its old disk covers its old mark, and it votes without that verdict. That takes 9 steps.
If two of three move and come back, they are a majority that has heard of nothing since, and asking each other does not help (13 steps). A migration that is rolled back does just that. Today they would ask the third, and catch up.

No rule can serve `all-crashed` and survive this. In one past, 1 and 2 are stopped and started again while 3 is dead. In the other, their replacements served with 3 in between. Both see the same disks, marks and silence.
If no machine is ever replaced, the proposed mark does hold and serves `all-crashed`, but nothing in the cluster can know that. A mark that expires could tell short restarts apart, if every rejoin without a running majority waited that long. Safety would then rest on clocks, so it was not modelled.

### What the witnessed mark costs

It has one counterexample, of 13 steps. Two of three are replaced at once. One old process is left running, the other old machine is not rebooted, and both are reached again. The second then resumes on the first's word, which to it looks
exactly like K40. Asking every peer survives this, in all 709,484 states.

So the promise becomes: **the replaced machines that can still be reached, and have not been rebooted, must be no majority if one of their processes was never stopped.** With a minority of them it held, whatever their addresses did.
Today's promise is already close to that. A majority of replaced processes that all live on is a second cluster under any rule, and the model refutes retirement too once an address leads back to a living one (19 steps).
If that promise may not be narrowed, build only the running peers, and K40 stays as it is for three.

### Wrong guesses

- The first check called every leader that lacks a saved entry wrong. A replaced one may lack anything, as long as nobody follows it.
- The first model asked a peer only until it had answered twice. If that peer began to run later, the asker never counted it, and progress failed. A rejoin must keep asking.
- An answer can itself tell of a restart, and so end the round in which it was asked for. Counting it in the second round left a rejoin stuck.
- We expected a counterexample in which clocks are wrong, every disk forgets a number, and the machine that had it comes back. Walks of 68 million steps found none, but a search gave up 10 steps deep, and that story needs about 25. Take it to be real.

## The design

### Incarnations

An incarnation is `(number, random)`, ordered in that way. A coordinator takes a new one whenever it rejoins, also within one process, and keeps it when it resumes. The number is the clock's milliseconds, or one more than the highest that its
disk or a refusing peer names, if that is more. Safety needs only that order, and needs the clock only after every disk has forgotten a number. A refused rejoin begins again with a higher number.

`Known` maps each coordinator, the holder included, to its highest incarnation. It replaces `boot` in `Stamped`, so every request and reply carries it. On each of them, in this order:

1. Refuse it if its sender's incarnation is lower than the known one, with `Fenced(known)`. If it is higher, first ask that coordinator's address, as `is_current` does, and go on only if the same incarnation answers.
2. If it names a higher incarnation of the receiver, remove the mark and stop Raft. Exit if a peer says that the address leads elsewhere, and otherwise rejoin.
3. For each other coordinator whose incarnation has risen, wait for its requests that are still changing the disk, as `Peers::serving` does. Forget its votes, acknowledgements and answers. Then sync the new `Known`, and write the mark.
4. Only then handle it. A reply carries the `Known` from after its request took effect.

openraft cannot be told to forget a vote or an acknowledgement. The simplest way is to start Raft again as a follower, as `Incarnation::continued` does, whenever step 3 concerns a candidate or a leader. That costs an election for each rejoin of a follower.
To spare it, a leader may hold back its answer until all that the earlier incarnation acknowledged is saved, and start again only if that takes long. That shortcut is not modelled. Either way nothing new may be saved on the old count once it has answered.

### Rejoining

Store the new incarnation first. Then send `Survey` to every peer, and keep asking each that has not answered as running. `DiskSurvey` gains `runs`. With each answer, raise the vote and the floor. Go on as soon as one of these holds:

| Way | Needs |
| --- | --- |
| Running peers | One answer from each of `n / 2 + 1` peers that run, and whose incarnations are still the known ones. Blank disks elsewhere do not matter |
| Everyone | Today's two rounds. A second answer counts only if it was asked for after a whole first round, and its peer runs or has finished its own first round |
| Retirement, of three | Today's rule |

The rest is today's: stall on a fork, copy up to the floor from a peer that is still at or above it, and survey those peers once more. Then write the mark, and start Raft. A cluster of five no longer retires anybody.

### Resuming

The mark is a small file in a directory that `statfs` shows to be a tmpfs, such as `/run/seedbed` or `/dev/shm`, named by the cluster and the coordinator. The process holds a lock on it. With no such directory, there is no mark.
It has the kernel's boot id, `Known`, the vote, and the log id and position of the last entry. Two slots with a counter and a checksum, written in turn, make a write atomic.

| When | The mark |
| --- | --- |
| After each sync of a vote, entries, a snapshot or `Known`, and before Raft or a peer hears of it | Is raised |
| Before entries are removed from the log's end | Is lowered to the last entry that stays |
| Before a rejoin, and on a fence, a doubt or an error of the store | Is removed |

A disk *covers* the mark if it opens as sound, is this coordinator's, has the same incarnation, has a vote and a `Known` at least as high, and holds that entry or has applied it. It may be ahead.

A process whose disk covers the mark sends `Resume` to every peer, and meanwhile answers only `Identify` and `Resume`. A peer that runs or is resuming always asks the caller's address, even if it knows that incarnation. It then replies `Witnessed { runs }`, unless step 1 refuses.
The process resumes once it and its witnesses are a majority, one of them runs, and none is retired according to its own log. It starts Raft as a follower, with its vote uncommitted and its ballot spent, so it never leads in that ballot again.

It gives the mark up and rejoins if it is refused, or if every peer or a running majority answers and it still cannot resume. **It never gives up for silence,** since the mark may be all that lets a majority serve.

### What it deletes

- `boot`, `Boots`, `Turns`, `has_turned`, `two_processes`, strangers and the lists of replaced processes, with the roll call's comparison of them. The order of incarnations does their work. `TwoProcesses` goes, since the lower one is fenced.
- Retirement for five, and with it BU1 and the rule that nobody is retired beside a full disk, for five.
- `accept_loss` for two blank disks of five, while three run.

### Migration

`Known` is one new row of the log's store, and a missing one reads as all zeros. The row of replaced processes is left unread. The ledger's format and the peers' protocol are raised, so an upgrade restarts every coordinator, and no earlier release
leaves a mark: all rejoin by asking everyone, as today. A backup has no `Known`, since a restore makes a new cluster.

A log of five may have a retirement in force. Its rosters must still be read, and its leader promotes the absentee at once. Nobody skips it on a witness's word any more, so no recall has to be waited for.

Keep `Identify` and `Resume` on a protocol of their own that later releases all speak. A later upgrade can then restart the coordinators in turn beside a dead one, each on the word of a peer of either release.

## What was built

Running peers, with incarnations under the name *ranks*: `ledger/ranks.rs`, `peers/fencing.rs`, `raft/promises.rs` and `rejoin/gate.rs`. All of "What it deletes" is gone. Nothing of "Resuming" exists.
The code differs from the design above in these ways, and each allows only what the model does.

| The design says | The code | Why the model covers it |
| --- | --- | --- |
| Start Raft again whenever step 3 concerns a candidate or a leader | Only if the earlier incarnation's vote or acknowledgement is still undecided. Until then no other is let through to Raft | Dropping an acknowledgement of committed entries, or a vote in an election that is over, changes nothing. A promise counts from the moment it is let through |
| Forget the answers of a peer that has restarted | The whole attempt begins again | The other answers are as good as lost |
| Sync `Known` before any message is handled | So it is for requests, and for a rejoin. A reply to Raft does not wait | It changes only counts in memory |
| An outranked process rejoins | Only once more peers reach it at its address than reach another | It only waits. Otherwise one old file would let a replaced process displace its successor |
| A second answer counts if its peer has finished its first round | A peer that is copying goes on surveying those that restart | Otherwise, of three, a long copy would hold up another's restart |

The simplest way would have cost an election at each restart of a follower, and with it every worker's session. We had thought that sparing it needs a leader to hold back its answer. It does not, since an
entry is committed long before a process can restart, unless the leader has lost its majority anyway.

Running peers had not been searched together with retirement, and the code has both for three. The last six lines of `searches.txt` do so: every one of 0.7 to 2.9 million states in four searches, and 26 million steps in each of two walks.

### What it costs

Of five, **two that restart at once beside a dead one now wait for it.** Under 0.5.0 they rejoined on a witness's word once the dead one had been retired. Keeping both ways for five would keep BU1, would leave the replacement of a retired
coordinator waiting for a second dead one, and was never modelled. The manual already said to restart one at a time beside a dead coordinator.

Each rejoin also costs every coordinator one synced write before its next answer.

### Seeing the tests fail

The ledger's own model drives the product's ranks, gate and count of promises. Each weakened rule has a story there, and is caught by walks of five too.

| Without | First failing walk | Failing seeds of 400 histories |
| --- | --: | --: |
| Passing on ranks | 482 | 6 |
| Dropping lapsed promises | 482 | 6 |
| The third running peer | 20 | 6 |
| Counting only peers that run | 20 | 2 |
| Refusing an earlier rank | 2 | No process outlives its successor there |

The histories needed a fault of their own for this, in which a write reaches only one or two followers, which then forget it. They also check after each step that no majority votes without the latest saved entry.

`tests/mutants` has those four as patches. On real coordinators, `a_skipped_leader_saves_nothing_on_an_acknowledgement_that_is_forgotten` fails once lapsed promises are kept.
A real cluster of five that 0.5.0 had left with a retirement in force was upgraded, took the retired one back, and then served with two others dead.

Ranks make four of the earlier stories harmless even with their shortcuts, or impossible: those in which a retired coordinator leads, in which a voter has not surveyed the one that is promoted, in which a full survey accepts a process that skipped,
and in which a restart hides between two rounds. Three more needed a retirement of five. They are gone, and the rules that they tested remain for three, as the model has them.
