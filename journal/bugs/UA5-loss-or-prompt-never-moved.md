# UA5. A bug that needs a loss or a prompt passed for fixed after a timer changed

Status: fixed

**Found by** a tester of searches and adapted replays.

**How it showed.** Among 50 nodes, a bug needed the loss of the heartbeat just before a timer. With that timer a second earlier, 5 of 6 files passed `--adapt`. So did 1 of 6 for a bug that needed a prompt.

**Cause.** Only faults with a time were moved, and prompts were left out. The loss still found its heartbeat, so nothing was stale.

**Fix.** A loss, damage or forgery that the failure needs is measured and moved like any other fault, by giving it to the other datagrams of its link, kind and part. A needed prompt is tried after its node's inputs. They are not moved by guess, since a schedule has many, and correct
code may rely on a prompt. So a file without a measurement does not gain from this. That, and a duplicate or delay that would have to go to another datagram, are in [TR2](TR2-rare-luck-passes.md).

**Cost.** Measuring and confirming a fix take longer, within the same limits. More fixes of large runs can be stale for having too many moves.

**Test.** `searched::a_needed_loss_or_prompt_follows_a_race_that_an_edit_has_moved`. Its loss fails with the command of db79ef47; its prompt was not run there.
