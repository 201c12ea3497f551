# MF3. A sweep is green with a promise unjudged, if none of its runs had room for that

Status: open

Eight nodes never fill a bucket, so they never test `evicts_after_failures`. `saves_peers` and `bans` need luck in any run. The report lists such rules as never exercised.

**The attempt.** Demanding every promise of every sweep turns correct nodes red. [The numbers](../demanding-promises.md) are in the journal: the `discv5` crate would fail
every sweep of `network`, for a promise that follows from its settings and cannot be withdrawn.

**Left to try.** Drills after the calm tail, which force each occasion: a boot with no bootnode, a dead peer in a full table, a banned peer that returns.

No case: it makes no false claim, and `a_large_and_long_run_demands_each_promise_that_it_is_sure_to_test` pins what is left out.

**Left to try.** Drills after the calm tail.
