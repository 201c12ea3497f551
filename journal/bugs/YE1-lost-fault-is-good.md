# YE1. A scenario that had lost the fault which a failure needs passed for its fix

Status: fixed

**How it showed.** With the bug untouched, deleting `keep_restarting` or a declared restart, or calling `calm` before the workload, was good for `--bisect`, green as a kept regression and `GONE`. Deleting a gate passed `--adapt` too.

**Cause.** A decision that the scenario refused counted like one whose event has another id, and a fault counted as allowed if it ever had been. Gates were not counted.

**Fix.** A replay reports its gates and the faults that it refused. And a kind of fault that the schedule had must occur in some run. An edit that both changes the ids and spares only the needed datagrams is still [XA1](../rediscovery.md).
