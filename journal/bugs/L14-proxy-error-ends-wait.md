# L14: A proxy's error page ends `wait`

Status: fixed

**Found by** a tester of the ledger, and a tester of the clients.

**How it showed.** `wait` said that the cluster refused its file when a proxy answered with HTTP during an outage.

**Cause.** Every error of TLS counted as a refusal.

**Fix.** Only a certificate that either side rejects does.

**Test.** `another_cluster_refuses_a_file_but_a_proxys_error_page_and_another_release_do_not`.
