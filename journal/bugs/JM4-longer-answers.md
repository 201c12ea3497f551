# JM4. A client was blamed for obeying `max_nodes_response`

Status: fixed

**How it showed.** With half the nodes at 16 and half at 48, 8 of 12 runs of the `discv5` crate failed `table-kept`, with no fault.

**Cause.** The crate stops reading a reply at its own limit, which a tap does not show.

**Fix.** A tapped node need not act on a reply that is longer than its own `answer_size` allows.

**Test.** `a_tapped_node_may_stop_reading_a_reply_that_is_longer_than_its_own_answers`.
