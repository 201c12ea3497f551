# SL1. A replay took a declared step twice

Status: fixed

**Found by** the model of scenarios, on 3 of 5,000 seeds once its generator had changed.

**How it showed.** A shrunk schedule had one declared partition two or three times, under one id.

**Cause.** A replay queues the schedule's steps at their recorded times. Shrinking can make an earlier wait end later, so that the time comes before the line that declares the
step. If that kind of fault was allowed, the step was then taken as a strategy's, and again at its declaration. Each round of shrinking could add a copy.

**Fix.** A declared step's id follows from its subject and its number. So a step whose id is that of one of its subject's next 64 declarations waits for its line.
Skipping the declaration instead was rejected on paper, since an adapted replay would then take the script's own step at the wrong time. Nothing changes after `allow_any_workload`, where the
shrinker moves declared steps on purpose.

**Cost.** A replay computes 64 ids for each step. That was not measured.

**Test.** `a_declared_step_is_taken_once_if_a_replay_reaches_its_line_later` in `tests/sim/replay.rs` of `seedbed-sim`. It was written with the fix. The model's seeds 1579, 3030 and 3217 failed before it.
