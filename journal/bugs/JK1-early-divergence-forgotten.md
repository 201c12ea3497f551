# JK1. A divergence that only a client's polishing saw is forgotten, so a retry turns 107 into 0

Status: fixed

**Found by** a reading of the project's own journal, after a first fix had left this part.

**How it showed.** A known failure did not replay, and a smaller example came later. `sweep --key` exited 107, and the same command then exited 0.

**Cause.** A client polished examples while verdicts arrived, so two clients executed different runs. And only the client knew what it had found.

**Fix.** Early polishing is deleted, so the stored verdicts alone choose the examples. A leak may replay by luck, so that is not enough: the client also sends each divergence to the cluster,
which stores it as an audit's mismatch. That took a new request, and no new entry in the ledger. A sweep now ends later by the time of its polishing.

Polishing and `seedbed shrink` also dropped a divergence between the two replays of a smaller schedule. That was only read, and now counts too.

**Test.** `known::counted::the_cluster_remembers_a_divergence_that_a_client_found`.
