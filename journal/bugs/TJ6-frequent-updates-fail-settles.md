# TJ6. The correct node failed `settles/traffic` when its peers updated their records often

Status: fixed

**Found by** a tester of hosted nodes and the discovery kit.

**How it showed.** With `update_interval=200ms` and `request_interval=20ms`, 3 of 67 small runs failed with "n0 sent more than 204 requests
within a minute, with no command".

**Cause.** The node fetched each newer record that a peer's ping announced, as `table-kept/pinged` demands. The check counted those requests
against a fixed rate, though the peers set theirs.

**Fix.** Each new record of a peer allows one more request, once that peer's ping or pong has arrived. Allowing one for each ping was
rejected, since a node that fetches the same record without end would then pass.

**Test.** `each_record_that_a_peers_ping_announces_may_be_fetched_once`, which failed without the fix.
