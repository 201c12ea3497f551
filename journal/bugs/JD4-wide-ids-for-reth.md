# JD4. Known defects had ids so wide that listing them hid other bugs

Status: fixed

**How it showed.** The list for `reth` had seven ids such as "a request failed, with no response". Other failures of known defects had wide ids that were not listed, so a fresh sweep could be red.

| Defect | Old ids | What now tells it |
| --- | --- | --- |
| `record_request_under_old_keys` | `f140253b14`, `04f2ac2b05`, `45ada6280a` | The datagram after a handshake was under another key |
| `record_request_left_open` | `2d9120149e`, `03bc3f3e25`, `d2a5bb8106` | The request ended within 2 ms of the timeout of an answered request for the peer's record, even if a third node's datagram woke the node |
| `old_record_overwrites_new` | `9bb9c691bd` | An earlier request for the record began the session, so it joins the defect's main group. Asking that this one left right behind the handshake missed 2 in 2,000 runs, where it was queued |
| `request_stranded` | `a3f2d5cb22` | A bootnode's handshake renewed the session before the node joined |
| `opener_fails_requests` | `04f2ac2b05`, `f140253b14` | A late message that the peer challenges counts as an opener that crossed a handshake, whichever node sent that |
| `changed_total_hangs_lookup` | `8d31296f0d` | The peer that the lookup left out had changed its total |
| `damaged_handshake_burns_challenge` | `0ca1f7d35b` | A damaged handshake is named before a stale one, which had done no harm |
| `first_part_only` | `07c01b81dc` | A part is known by its label, even if its sender stalled |
| `first_part_only`, `old_record_overwrites_new` | `0f8d5a139b`, `6bf9e5c99e`, `2d1037cd30` | After a stall it is unknown what the node has read, and the phrase says only that |

The last row's two ids are still wide, but only as a stall ends. `ca3f174bac` is the phrase "when only some parts had arrived", which that row covers too. It was not seen again.

**Tests.** In `circumstances.rs`, one for each row.
