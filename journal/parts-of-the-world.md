# Splitting the simulator's world

`World` had 30 fields, and 14 files had an `impl World`, so any of them could change any state. Three have one now.

**Parts are handed what they need.** Nearly every method schedules or logs something, which is why they had all become methods of `World`.
The clock, the queue and the log are now one `Timeline`, which the other parts take as an argument. For that, logging had to stop reading the
rest of the world: the log counts each node's boots itself, and the network hands it the datagram that an entry is about. `World` has nine
fields. It keeps the two jobs that need several parts at once: taking an input through a turn, and carrying out a crash or a step.

**One event still has three forms, because they differ.** A `LogRecord` is small and refers to bytes kept elsewhere, since the world writes
millions. A `Seen`, with its `Happening`, borrows those bytes and has the scenario's event type. An `Entry`, with its `What`, owns its data and
is a stored format. An `Effect` is not an event but a node's request, which a crash can still cut off.

**Routes.** `Routes::resolve` takes the time, though no route depends on it yet, so that a NAT can be added in one place. A datagram's id, its
link and its decision still use the arithmetic of `address.rs`, since they are fixed at the send.

**The check.** The simulator's tests were run before and after with a probe that digested each attempt's log hash, coverage, schedule, survey
and end time. All 3,422 digests were the same.
