# BP11. Seven corners in which a Rust node is answered unlike Linux

Status: fixed

**Found by** a tester of hosted nodes, a model. Class: wrong answer of a call.

**How it showed.** Five are GH1 to GH4 and GH7. A timerfd that was first due before the run's start had expired only once, and `ctime_r` gave the time zone of another node.

**Cause.** Virtual time cannot name a moment before the run. And of the two functions of the C library that keep the last zone, only `localtime_r` was replaced.

**Fix.** A timer counts such expiries apart, and keeps its phase. `ctime_r` looks the zone up each time.

**Test.** The program `overdue-timer` of `on_linux`, and `setup::no_node_gets_the_time_zone_of_another`. Both failed without the fix. The first case now passes.
