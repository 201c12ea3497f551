# DA7. Any work excused a node's requests

Status: open

**Found by** a reader of the journal, a model. Class: wrong pass.

**How it showed.** A request to a node on a slow processor could fail for any reason, however short its work.

**Cause.** Work counted as a pause, which disturbs every pair of its node.

**Fix.** Work disturbs a pair only if it can take about 4% of a timeout. See [the decision](../what-work-excuses.md).

**What is left.** A thread's work still counts as a stall for the rules that need to know in which order a node took its inputs: `delivery-handled/timeout` and `/partial`, `sessions-sound/signature`, a handshake's request whose acceptance shows late, and `lookup-finds-closest` through a tap. Nothing was tried for those.

**Test.** `only_work_that_matters_to_a_timeout_excuses_a_failed_request` and `a_slightly_slow_node_is_still_judged` fail without the fix.
