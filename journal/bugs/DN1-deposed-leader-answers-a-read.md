# DN1. A deposed leader answers a read

Status: fixed

**Found by** a tester, a model, in 0.6.0.

**How it showed.** Of five, a follower was replaced during a cut, and its old process stayed beside the old leader. The others saved a sweep. The old leader reached a third again, and said that there was no such sweep.

**Cause.** The old process's answer to the read's heartbeat still counted after the third had brought the news of its successor.

**Fix.** A read, or a backup, is confirmed again if any rank has risen meanwhile.

**Cost.** One more round trip for a read during which a peer rejoins.

**Test.** `a_read_is_not_confirmed_by_a_process_that_turns_out_to_be_replaced`.
