# BJ6. An edit of the user's own strategy passed for a fix

Status: fixed

**Found by** a tester of the clients, a model.

**How it showed.** A strategy was edited to drop where it had copied. `--bisect` passed the node, which still applied a duplicate twice.

**Cause.** Fresh runs used the new strategy against a rate of the old one, and the hash of the test left it out.

**Fix.** The source of a run's own strategy is a part of the test, like the scenario's. Any edit of it needs `keep --confirm`. XA2's limit holds for a strategy as for a scenario, and files of 0.4.0 lack the hash.

**Test.** `runs_of_an_edited_strategy_confirm_no_fix`. It failed without the fix.

**It left** FR4.
