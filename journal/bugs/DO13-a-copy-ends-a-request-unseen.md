# DO13. A known defect showed as a lookup with too many requests

Status: fixed

**Found by** a sweep of 4,000 runs of the `discv5` crate, which a model read. Class: a known defect under another symptom.

**How it showed.** Seed 917002933 of the unchanged crate, with 59 nodes, failed `lookup-sound` with a seventeenth request.

**Cause.** `duplicate_part_counted` ended a request that the tap saw as open.

**Fix.** A request is no longer open once the node reports `ReplyRead`. Listing the group was rejected, since it would excuse any lookup that asks too much. `lookup-finds-closest` still catches the defect.

**Test.** `a_request_is_over_once_the_node_has_read_all_that_it_will_of_the_reply` fails without the fix.
