# WB2. A window, wait or gate that was moved to other nodes passed for a fix

Status: fixed

**How it showed.** A parameter changed the node of `.on`, the group of `each` or the count of `first`, and `--adapt` passed.

**Cause.** A call was noted with its condition's description, which leaves those out.

**Fix.** It is noted in full. So are a watch and the address in `set_address`.

**Test.** `edits::a_pattern_or_a_window_at_another_node_confirms_no_fix`.
