# DE5. After a pause, datagrams bear the time of the resumption

Status: fixed

**Found by** a tester who retold public bug reports, a model. Class: wrong failure.

**How it showed.** A correct node that times round trips by `SO_TIMESTAMPNS` called a quick peer slow.

**Cause.** The world keeps a paused node's datagrams, and the kernel stamped them as they were handed over.

**Fix.** A turn says for how long its datagram has waited.

**Test.** `a_datagram_that_waits_through_a_pause_bears_the_time_of_its_arrival`, which failed without the fix.
