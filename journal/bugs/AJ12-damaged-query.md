# AJ12. One damaged name query rejects the scenario

Status: fixed

**Found by** a tester of the simulated network, a model.

**How it showed.** With `damage` and an answer of over 512 bytes, the command stopped after about 60 seeds.

**Cause.** The damage took away the query's offer of room, and the server blamed the scenario.

**Fix.** A copy whose answer does not fit gets none. A query as the node sent it still rejects the run.

**Test.** `a_damaged_query_does_not_reject_the_scenario`.
