# K62. The comparison with Linux skipped some answers

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** It ignored which error `rename` gave whenever a path ended in a slash, and made no empty writes to pairs, and no
edge-triggered waits for `EPOLLOUT`. Apart from that, a test of later failures had been given a smaller workload.

**Cause.** Each had once disagreed with the real kernel, and was left out whole.

**Fix.** The first two were compared again, on 3,000 and 4,000 seeds, and each disagreed in one corner only. Those corners are all that is
skipped now.

- Linux used to report a file's final slash before it noticed that one path lies within the other. Since `__start_renaming` it does the
  reverse. The model has the older order.
- The kernel that was tried gives no reset when a socket closes with only an empty sequenced packet unread. The model does, as older
  releases are believed to.

How often `EPOLLOUT` repeats is still not compared, and the test of later failures has not got its workload back. Neither is a behaviour
that a test could be expected to fail on.

**Test.** `cargo test --package seedbed-kernel --test linux`.
