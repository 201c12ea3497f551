# Scripting races from the manual alone

The question was whether the manual lets someone predict a scenario's log. A model that had read the manual and the public
signatures, but none of the simulator, wrote 25 scenarios with their logs, times included, before running any. Five have tokio nodes.
They are in `examples/canaries/tests/races`.

At the first run 21 matched exactly, on each of their seeds. Of the other four, one differed only in a guessed name (`Loss::Down`).

| Prediction | Log | What changed |
| --- | --- | --- |
| A datagram for a `background` node that has not booted has no `to` | It has one. Only a node that is not yet declared has none | The manual was wrong. A 26th race, for an undeclared node, matched at its first run |
| A tokio timeout of 100 ms logs one timer | It logs two, because the runtime wakes early once | The manual now says that a timer entry is only a wake-up |
| A tokio node that is paused past its deadline reads both waiting parts first, as a state-machine node does | It reads one part, times out, and then reads the other | The manual now says so |

The last follows from giving a node one input a turn, while its clock already shows the resumption. A real process that was stopped
would find both datagrams in its socket, so code that empties its socket first would not time out there. The simulated order is
one that a real node meets only if the second part is late. The alternative is to keep the runtime asleep until every waiting input
has reached it. That needs the process to know which input is the last, and changes the log of tokio runs with pauses. It was not tried.

Seven deliberate mistakes then tested the messages. Two misled. A gate that was released before the reply was sent failed with
"no datagram matched Answer", above a story that showed two of them. A gate behind an older `hold` said only that it "caught 0".
Both now give the reason.
