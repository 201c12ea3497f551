# YC5: A failover stops the attempts that are under way

Status: fixed

**Found by** killing the leader while more sweeps were open than there were slots.

**How it showed.** Two seconds after the election, both attempts of a worker were killed. With stand-ins, six of eight were, though they were over half done.

**Cause.** A new leader took each sweep that it inherited for a new one, and made way for those that had no slot. It dates every attempt from its worker's joining, so
none looked far enough along to spare.

**Fix.** Runs are not stopped for an inherited sweep, which waits for its turn. A sweep that is submitted after a failover can still stop attempts whose age the
leader does not know, once each. Sparing those needs workers to say how old their attempts are.

**Test.** `a_failover_stops_no_run_for_the_sweeps_that_were_waiting_before_it`.
