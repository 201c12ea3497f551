# MD1. A machine's uptime runs on through a loss of power

Status: fixed

**Found by** a model that retold public reports of bugs as small nodes. Class: wrong pass.

**How it showed.** A client stamps its handshakes with `CLOCK_MONOTONIC`, and its server refuses old stamps. On Linux a power cut locks it out. It passed a scripted crash, and 200 of 200 runs with restarts.

**Cause.** Every boot's monotonic clock had the origin of the machine's first.

**Fix.** The world notes each loss of power, and tells a boot when its machine started. The uptime is then 5 to 60 s, drawn for each start, so a second one can be below the first or above it.
Everything that shows the uptime reads one origin. A machine that never loses power reads what it did before.

A suspension would need a second origin in `Clocks`, and a second reading in the mailbox from which executables read their clocks. The kernel's other readers already name the clock that Linux uses.

**Test.** `uptime::only_a_loss_of_power_starts_the_uptime_again` in the canaries, on drawn sequences of stops. For executables, `the_uptime_starts_again_after_a_crash_and_runs_on_after_a_kill`.
