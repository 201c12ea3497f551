# QF5. `cluster issue` and `revoke` waited for as long as `cluster up` ran

Status: fixed

**Found by** use. The command printed nothing.

**Cause.** The launcher and those commands each locked the cluster's directory, for different reasons.

**Fix.** The launcher locks a file of its own.

**Test.** `a_key_can_be_issued_without_a_restart`.
