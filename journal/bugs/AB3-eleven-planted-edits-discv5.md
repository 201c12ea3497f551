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

The three that were never caught were traced by reading, and not run.

| Edit | Why no rule sees it |
| --- | --- |
| `handshake-request-sent-twice` | Any node may send a request again, and no profile says how soon |
| `changed-returner-not-promoted` | Through a tap, `upkeep-runs/pings` asks only for peers that have never failed |
| `eviction-candidate-not-pinged` | `table-kept/keeps` protects only a peer that has not failed, and no profile promises a ping before an eviction |

Each needs a new promise in the profile. No fix has been tried. Expected to fail: `tests/open-bugs/kit/AB3`, for the first.
