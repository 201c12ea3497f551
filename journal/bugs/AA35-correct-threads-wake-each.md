# AA35. A bounded spin is charged 16 times its real time or more, and runtimes that wake each other fail if they keep their node busy for 10 s

Status: limit

**Found by** a reader of the project's journal and manual, by reading.

**Fixed in part.** Correct threads that wake each other, and rest only in waits with a timeout, failed `no-escape` after 10 s. A timeout that expires now starts a new loop, as a sleep does. That is safe because
[the rule no longer acquits](../stuck-nodes.md). The test is the job `nudges` of `busy_loops::threads_that_are_busy_in_turn_are_in_no_endless_loop` in the canaries, which failed before the fix.

**Since 0.6.0,** [the new rules](../busy-time-and-returns.md) do not follow who woke whom. A node that is never idle for 10 s fails `no-runaway` like any other that passes a bound, and with `allow_busy_nodes` it passes, whatever wakes its threads.
A loop around `spin_loop` is charged 40 ns a round, so 100,000 rounds take 4 ms. The test is `busy_loops::a_spin_takes_as_long_as_it_would_on_linux`.

**What is left.** After 125,000 rounds the pauses grow, up to 25 times the real time. Charging every round exactly was built. Each costs a trap, so a counting wait of 20 ms took 35 s on a busy machine, and one of 100 ms would have had no answer
([TO6](TO6-counting-spin-takes-minutes.md)). `tests/open-bugs/scenarios/bounded-spin.sh` shows it with 200,000 rounds.
