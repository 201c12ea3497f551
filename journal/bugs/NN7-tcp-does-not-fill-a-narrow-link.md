# NN7. One TCP connection gets 31% of a narrow link with a small queue

Status: fixed

**Found by** a tester, a model. Class: wrong failure of a deadline. It was in no release.

**How it showed.** 10 MB over 1,000,000 bytes a second take three times too long with a queue of 64,000 bytes. With 100,000 the link is 85% full. It was not compared with Linux.

**Cause.** The whole window leaves as one segment, which is acknowledged only after its last byte.

**Fix.** TCP [crosses a narrow link in frames](../narrow-links.md#tcp-in-frames), and repeats those that a queue has lost as acknowledgements come back.

**Test.** `tcp_fills_a_link_whose_queue_is_shorter_than_its_window` and `tcp_gets_through_a_link_without_a_queue_or_behind_a_nat`.
