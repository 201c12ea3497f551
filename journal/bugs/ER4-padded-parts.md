# ER4. In a protocol that pads the parts of a reply, a partial reply can lose records unseen

Status: fixed

**Found by** a second reader of the fixes, a model. It was only read.

**Cause.** TH4's fix places records by the lengths of the parts. With padding, two splits give the same log, and the rule passed what it could not place.

**Fix.** No rule can get more from that log, so the sender may emit `Packed` before each part. If a partial reply's records cannot be placed although their lengths are
known, the test or sweep is not green, and names that event. Neither happens in discv5. The new event breaks a `match` on `Event` that has no wildcard.

**Test.** `padded_parts_hide_no_record_if_their_sender_says_what_each_holds` and `a_partial_reply_whose_records_cannot_be_placed_is_a_blind_spot` are its first cases.
Both fail without the fix. No whole node with padding was run.
