# What clients of 0.4.0 saw under faults

A tester, a model that wrote none of the code, recorded what clients sent and got from the unchanged programs of 0.4.0, and judged that against the promises.
One recording had three coordinators. The other had five, with power cuts and full disks. Besides kills, pauses and cuts, the faults were slow syncs, a leader's
hung or failing disk, all disks hung, 2 to 20% loss of packets, and a starved leader.

Together they hold 98 episodes, 8,493 calls, 707 sweeps and 85,885 verdicts. **No saved verdict was lost, doubled or changed.** The judge's own test was not run.

| Of 289 promises | Count |
| --- | --: |
| Held in these recordings | 53 |
| Broken in directed cases (BC1 to BC5) | 6 |
| Some evidence, and no breach | 5 |
| No evidence | 225 |

The recordings found nothing, and directed cases from reading the code found five bugs. Each needed an order of events that random faults hardly give, or a run that differs between machines.

## Leads that nobody has followed

These are from that tester, and from those who tried the fixes.

- Elections may add to the clock by which sweeps expire. Expiry by days has not been tried.
- Failovers less than 65 s apart start the wait for a second machine again (AG3), so audits may wait as long as those go on.
- A distant worker may slow those that fetch a build from it. A leader's hung reads were not tried.
- Beside a full follower, a sound one twice kept 469 MiB after every sweep was deleted. On disks of 500 MiB, uploads briefly ran a leader out of space.
- The tap may merge two interleaved, paced answers into one. `sessions-sound/stale` and the rules of `delivery-handled` may never be demanded.
- A bug that `keep --confirm` accepted may stay accepted after it leaves the list. Dropping a feature from `default` may pass for a fix.
- With the `discv5` crate, `request_retries=3` gave the unlisted group `dc5202e965`, and a cache of one session gave `e9375cd6b1`.
- With no name server, hickory times out after 15 s, as in AL12. `reset_connections` with no connection does nothing, in silence.
