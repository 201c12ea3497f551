# WD2. A repeated dial got no answer

Status: fixed

**Found by** running one program on Linux and in the simulator. With the way back cut for 8 s, a dial took 9 s on Linux and 15 s in the simulator, so a correct timeout could fire.

A lost `SynAck` was repeated only by its own timer. A repeated `Syn` now brings it too.

**Test.** `a_repeated_dial_is_answered_again`, in `examples/canaries/tests/scenarios/tcp/scripts.rs`.
