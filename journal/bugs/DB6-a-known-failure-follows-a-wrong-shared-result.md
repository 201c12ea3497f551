# DB6. A known failure may follow a wrong shared result, and be green

Status: fixed

**Found by** a reviewer of the design, a model, by reading. Class: false green.

**How it showed.** It was only read. After a try had found a wrong shared result, only a pass was refused. The next try may compare other samples, and end in a listed failure.

**Cause.** Runs, repeats and the two kinds of audit each had their own rule. A fleet had none for runs, so even a pass was saved. A run with a list also fell back on a shorter attempt, and forgot why.

**Fix.** `Tries::admit` now judges local runs, their repeats, and audits on one machine or a fleet. After a fault of sharing it admits neither a pass nor a failure. It asks no list, since polishing can make a failure known later. The ledger stores a flag with such an attempt and refuses the verdict itself, so that no copy or new leader gets past it. An attempt that arrives after the verdict is a mismatch. Reasons are still told apart by their text, in `tries.rs` alone, since builds and stored traces have nothing else.

**Test.** `nothing_that_may_be_green_follows_a_wrong_shared_result`, `neither_a_pass_nor_a_failure_is_saved_after_a_wrong_shared_result`, `a_copys_wrong_shared_result_contradicts_a_verdict_that_came_first` and `no_match_makes_up_for_an_audits_wrong_shared_result`.

**Cost.** A real failure after such a try is `inconclusive`, and has no artifact until sharing is mended or turned off.
