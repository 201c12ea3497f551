# ND3. A panic in a prompter is `diverged`, and its message is not shown

Status: open

**Found by** a tester, a model. Class: no answer, with a false explanation. 0.5.0 has it too.

**Cause.** A prompt was recorded only after the prompter had returned its command, so the replay made no such call.

**Fixed** for `prompt_with` and `Prompter::command`: the step is recorded when the call panics. `a_replay_makes_the_call_of_a_closure_that_panicked` fails without that.

**What is left,** by reading. A replay never calls `Prompter::invent`, so a panic there should still be `diverged`. It should end the run with an error, as a panic of a strategy does.

No case: what is left was only read in the code, and has not been run.
