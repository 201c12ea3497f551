# BP9. A node that is paused at an event reads the clock of before the pause, so a bug of an expired lease passes

Status: open

**Found by** a tester of hosted nodes, a model. Class: wrong pass. Trigger: plain use.

**Promise.** order.md: `pause` "stops the node where it is", and the rest of its turn "happens at the time of the resumption".

**How it showed.** A node takes a lease of 1 s, emits an event, and is paused there for 5 s. Its next `Instant::now()` shows that no time has passed, so one that panics at an expired lease passes.
A UDP socket that it binds after the event gets a datagram that came during the pause. With a sleep of 1 µs after the event, both are judged rightly.

**Cause.** The node's code has run to the end of its turn before the scenario sees the event, as in [FS1](FS1-rest-of-a-turn-has-run.md).

**Fix.** None was built. Three were weighed:

| Fix | Obstacle |
| --- | --- |
| Refuse the pause if the rest of the turn reads a clock | tokio reads one at the end of every turn, so every such pause of a tokio node would be refused |
| Execute the attempt again, and end that turn at the reading | Each pause changes the run after it, so each needs an execution of its own |
| Suspend a thread at each event, and run the rest of its turn only when the world comes to it | This would mend FS1 too, and is the one to try. Kills, stalls, the counts of points and the search's recorder all take a turn to be whole |

**Case.** `tests/open-bugs/BP9/pause-at-an-event-stops-the-clock.sh`.
