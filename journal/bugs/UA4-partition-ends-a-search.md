# UA4. A scripted partition ended a search, which said "complete" and passed

Status: fixed

**Found by** a tester of searches, who compared generated ones with sampled runs.

**How it showed.** Two datagrams raced, and one order failed. With `sim.run_for(millis(5))?` and a `sim.partition` of two other nodes before the race, the search was complete after one attempt. A timer of `Duration::MAX` did the same.

**Cause.** A scripted cut queues its end for a time that never comes. The solver took that for the greatest `i64`, and adding the time of the cut saturated. The event then seemed nearer to its anchor than its own constraint allowed, so no order
had a solution, and each was ruled out. No generated script had a partition.

**Fix.** The solver counts anything longer than 146 years as that long, which is half its range. That also covers far timers, pauses, steps, delays and deadlines, which ignoring only what is never due would not.
A search whose searched part really ends that late says so, and is not complete. Nor is one that has followed no order to the end of the run.

The tester also proposed a gap at every prefix that nothing can follow. That was not built, since a prefix that was visited under a guess which is later refuted ends so rightly.

**Cost.** A searched part that ends after 146 to 292 years is now `inconclusive`.

**Test.** The three tests of `endless.rs`, and `scripts::the_same_holds_of_scripts_that_cut_links`, in `crates/seedbed/tests/exhaustive`. All four fail without the fix. Of 500 generated scripts with cuts, 467 have complete searches, and none of those lacks an outcome that sampling finds.
