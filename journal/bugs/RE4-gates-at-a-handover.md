# RE4. Gates do not combine on a datagram that left before its NAT's mapping

Status: fixed

**Found by** a gate that delays all of a sender's datagrams by 3 s, and another that delays those for a home's member by 100 ms, or holds them. One that leaves before the member has taken its port arrives after 100 ms. If the first gate holds it, a delay or a duplicate for the member misses it.

**Cause.** When it gets its receiver, it is recalled and shown only to the gates that match it anew, or to none if it is held.

**Fix.** It keeps the delay that it has been given. A held one meets the gates that delay or copy, and copies meet every gate.

No gate copies a copy, so two gates that duplicate give three datagrams, each with its own id. While some member's gate could catch it, its link's loss and [a strategy's faults](JI5-gate-spares-another-member.md) wait for the handover. A search in which that happened is not complete.

**Test.** `a_copy_that_leaves_before_its_mapping_is_not_copied_again`, `a_strategy_neither_drops_nor_copies_what_a_members_gate_will_hold`, `datagrams_that_leave_before_their_mapping_keep_the_longest_delay_of_any_gate` and `a_datagram_that_is_held_before_its_mapping_is_copied_into_the_gate`.
