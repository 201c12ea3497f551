# T5. A verified artifact did not replay within the limits of `replay`

Status: fixed

**Found by** a tester of the clients.

**How it showed.** The printed command exited 106 for a failure that was found with `--memory-limit 4096`, and for one that came after the time limit
had been extended.

**Cause.** A file held no limits, and only the run itself extended the time limit after a failure.

**Fix.** A file holds the limits that were above the usual ones, and every command that executes it allows as much. Lower limits are left out, so that
most files stay the same whatever the options. The extension follows the processor time used, which a file must not hold, so an exact replay gets its
upper bound: nine times the limit and 37.5 s. An adapted replay may hang, so it gets only what the run had up to that failure. The cost is that a
replay of a node that is not deterministic may take that long to be given up.

**Test.** `a_file_is_replayed_and_audited_within_the_limits_that_its_run_had`. The tester's case was wrong before and is right now.
