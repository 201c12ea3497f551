# ND8. A gate's old catch answers every later trigger of `after_each`

Status: fixed

**Found by** a tester, a model. Class: wrong pass. 0.5.0 has it.

**Cause.** `gate.caught(n)` holds for good once it has held, as the watch of [SR2](SR2-old-watch-answers.md) does, and a response may hold at once.

**Fix.** A response whose gate has caught enough by its trigger fails `checks-complete`, however it is joined. Unlike a watch, a count can be made anew for each trigger, and then checks something.
So refusing every `caught` would have broken correct scenarios. `holds_from` can stop holding, and may answer at once as any state may.

**Test.** `a_catch_from_before_the_trigger_is_refused_as_a_response` in `seedbed-sim`, which failed before the fix.
