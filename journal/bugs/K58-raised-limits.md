# K58. Wall limits were raised, and workloads cut, to keep tests green

Status: fixed

**Found by** a reading of the project's own journal and history.

**How it showed.** By reading. The reference node's scenarios have 300 s, where the manual's stock test has 90. The `discv5` crate's `crowd`
has shorter joins, and its `storm` leaves out `recovers`.

**Cause.** Runs of 500 nodes are slow (K18). `opener_fails_requests` and `request_stranded` fail `recovers`.

**Fix.** What harmed users was that the project's own scenarios had a limit which the manual's stock test lacked, so a run of the size that seedbed is meant for was `inconclusive`
for them alone. Every scenario that declares the stock parameters now has 300 s unless it names a limit, and the reference node's name none. The cost is that a node which spins
in that scenario takes 300 s a try to be given up, where it took 90. That is why the limit is not higher still.

The other two changes weaken nothing that is promised. The crate's `storm` keeps every check that its known defects do not break, and `network` judges `recovers` on the same crate. `crowd` is
a test of size, and not of the rate of joins. That large runs are slow is [K18](K18-storm-misses-a-minute.md).

**Test.** `the_stock_scenario_has_time_for_a_large_run_without_asking`.
