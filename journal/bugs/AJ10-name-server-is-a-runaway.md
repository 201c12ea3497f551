# AJ10. The name server fails `no-runaway` for answering correct nodes

Status: fixed

**Found by** a tester of the simulated network, a model.

**How it showed.** Sixty nodes each looked up one name under a bound of 100 datagrams.

**Cause.** The server counted as one of the user's nodes.

**Fix.** No bound applies to it. It answers each query once, and the askers are bounded.

**Test.** `the_name_server_is_no_runaway`.
