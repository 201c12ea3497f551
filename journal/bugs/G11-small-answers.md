# G11: Small faults of `wait`, `cluster init` and upgrades

Status: fixed

**Found by** a tester of suspected losses.

**How it showed.** `wait` exited 106 at once for a paused sweep. `cluster init` took one address twice. An upgraded client said
that older coordinators refused its file.

**Cause.** A paused sweep counted as ended, addresses were not compared, and every failed handshake counted as a refusal.

**Fix.** `wait` says that the sweep is paused and goes on waiting. A repeated address is refused. An unknown protocol is a reason
to wait.

**Test.** `a_follower_waits_for_a_paused_sweep_and_says_so`, `one_address_cannot_be_given_twice` and
`another_cluster_refuses_a_file_but_a_proxys_error_page_and_another_release_do_not`.
