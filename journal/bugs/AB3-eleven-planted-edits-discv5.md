# AB3. Eleven planted edits of the `discv5` crate were never caught, and nine of them are defects. Others are seldom caught

Status: open

Found in 0.4.0 by a reader of the commits and the design journal. Its class is model-labelled.

- Never caught in three nights: `handshake-request-sent-twice`, `changed-returner-not-promoted` and `eviction-candidate-not-pinged`. "We have not looked" at why.
- Caught in one night of three: `dead-session-kept`.
- `parts-unbounded` has no rule. The manual gained "`parts_limit` only excuses" instead.
- Seven edits of `benches/planted/mutants` are left, of which two "seem harmless". A rule was written for `partial-reply-dropped`, and does not catch it.
- Three defects of defences are "rare enough for a sweep of 200 to miss". That is the size that `seedbed init --discv5` writes.
- Of 300 mutants of the reference node, 95 survive. The new survivors are mostly in rejoining, bans and limits for a subnet.

- **Class:** Wrong pass
- **Evidence:** planted-regressions.md, checks-that-accept-defences.md
- **What would settle it:** For each, see whether a run reaches it and whether a rule could see it

## The nine, traced

Runs reach all nine. The second column says how many of 100 default runs each edit changes, so in each case it was no rule that saw it.

| Edit | Runs changed | Why no rule saw it | Now |
| --- | --: | --- | --- |
| `changed-returner-not-promoted` | 21 | Through a tap, `upkeep-runs/pings` asked only for peers that had never failed | **Caught,** in 10 of 150 long runs |
| `returning-peer-not-pinged` | 57 | The same | **Caught,** in 15 of 150 |
| `partial-reply-dropped` | 5 | The rule asked for the peer, and not for the records of its part | **Caught,** in 1 of 100 runs of 20 to 50 nodes |
| `handshake-request-sent-twice` | 75 | Any node may send a request again, and no profile says how soon | Open |
| `eviction-candidate-not-pinged` | 2, and each of 6 with full tables | No profile promises a ping before an eviction | Open |
| `failed-peer-stays-connected` | 67 | `withholds_after_failures` joins giving way with being left out of answers, and the crate does only the first | Open |
| `new-peer-not-pinged` | 90 | No profile promises a ping at once. The periodic one comes | Open |
| `timeout-drops-session` | 91 | A node may drop a session after a request has failed | Open |
| `parts-unbounded` | 10, with bad peers | `parts_limit` only excuses, and a tap does not show when a lookup's request ends | Open |

**Fix.** Two rules fell short of their own promises.

- A tapped node must check on a peer again once that has given a handshake or answered its ping, and nothing has disturbed them since. The unchanged crate passed 450 long runs, and 16 of 50 nodes with full tables.
- A lookup must follow the answer's first or last record, if the first part to arrive is a tapped peer's first or last. The unchanged crate passed the same 100 runs.

`a_tapped_node_checks_on_a_peer_again_once_that_has_come_back` and `a_lookup_follows_the_records_of_a_part_once_its_request_has_timed_out` failed without them. The edits were not run on the old checks again.

**What is left.** The other six break no promise that a profile can make, and a correct node of another design may do the same. Each needs a new field of the profile, and a rule. None was added.
The three that are caught need runs of minutes, or of many nodes, which a default sweep seldom has. Expected to fail: `tests/open-bugs/kit/AB3`, for `handshake-request-sent-twice`.

No rule for those six has been built or tried. Each would be a new promise of the profile.
