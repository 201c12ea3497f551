# ZF4. `cluster status` reported a retirement that was only proposed

Status: fixed

**Found by** the third schedule of `.ci/faults`, on a machine with a load of 160.

**How it showed.** The schedule restarted a follower as soon as the status said that the dead one was retired. That follower then waited for the dead one, and nothing was saved for 60 s. Nothing was lost.

**Cause.** The status came from the leader's latest roster, committed or not. The leader never logged the retirement, so the follower must have died before it had acknowledged it.

**Fix.** A retirement is reported once it has been applied. The rules for retiring and rejoining are unchanged.

**Test.** `a_retirement_is_not_reported_while_it_is_only_proposed`.
