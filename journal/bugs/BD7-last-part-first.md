# BD7. If a peer sends the parts of a reply out of their numbered order, a correct asker is blamed for its partial reply

Status: fixed

**Found by** a tester of the fixes to the discovery kit, a model.

**Promise.** "A correct node passes whichever nodes, requests and faults the shrinker removes" (`docs/discovery.md`). `Answered::records` is "the records in all the parts of the answer, in the order sent". No page that was read says that `Label::part` must rise in that order.

**How it showed.** The reference node, sending its last part first and reporting the records in the order sent, fails 29 of 35 stock runs of 14 nodes: "a partial reply lacks records that arrived". The asker holds every record that came. Release 0.4.0 fails too.

**Control.** With the parts in order, the same seeds pass.

**Cause.** `lacks_records` in `checks/partial_replies.rs` puts the answer's first and last records in the parts labelled first and last, while `sure_places` goes by the order sent. Saying that labels must follow that order would also close this.

**Fix.** Both go by the order sent.

**Test.** `records_are_in_the_order_sent_whatever_the_numbers_of_the_parts`.

Class: wrong failure, and a minor one. It takes such a peer and a lost part.
