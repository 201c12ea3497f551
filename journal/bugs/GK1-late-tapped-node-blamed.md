# GK1. A correct tapped node that sends or reads late was blamed by four rules

Status: fixed

**Found by** a developer of the discovery kit, a model, with copies of the reference node that send each reply, or handle each datagram, 200 µs late. Class: wrong failure.

**How it showed.** In 16 of 400 runs of the first copy, and one of the second. The rules were as old as 0.4.0's or BD3's.

| Rule | Cause | Fix | Test |
| --- | --- | --- | --- |
| `valid-handshake-accepted` | The node challenged a message under other keys before its late reply had shown that it accepted | It has until the peer's next handshake arrives | `a_node_that_sends_its_answers_late_may_first_challenge_a_message_under_other_keys` |
| `reply-whole` | A part of a second answer arrived, which the peer's tap had yet to report | That counts as a second answer | `a_part_of_an_answer_that_a_tap_has_yet_to_report_may_be_mixed_in` |
| `delivery-handled/partial` | A timer overtook a part in the node's queue | The same allowance as for a whole reply | `a_timer_may_overtake_a_part_in_a_node_that_acts_late` |
| `delivery-handled/request` | A late acceptance was put down to the next handshake, since a challenge had made the kit forget the first | It is remembered | `a_late_acceptance_may_be_of_the_handshake_before_a_challenge` |

Each test failed without its fix, and has a violation just outside it. The first copy then passed 500 runs.
