# KL4. A request that waited behind a delayed datagram counted as undisturbed

Status: fixed

**Found by** the first test of the stock scenario with a longer limit on faults, which K50's fix allows.

**How it showed.** The correct node failed `undisturbed-request-succeeds` in its sixth seed. One datagram was to take 8.3 s on a link that
keeps order, and a ping that was sent 4 s later waited behind it.

**Cause.** A delay disturbed a pair when it began and when it ended, but not in between. The reference node's `settling` of 3.5 s outlasts the
usual limit of 2 s, which hid that. By reading, a node that settles in under 2 s could meet it with the defaults.

**Fix.** A datagram that is delayed disturbs its pair until it is due, as a held one does. No verdict of the reference node under the usual
limit can change.

**Test.** `the_stock_scenario_keeps_a_longer_limit_on_faults`, which failed without the fix.
