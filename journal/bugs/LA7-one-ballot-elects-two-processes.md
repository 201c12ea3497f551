# LA7: With a wrong address, one ballot can elect two processes

Status: open

**Found by** a longer search of the model with wrong addresses ([K60](K60-walks-left-a-case-out.md)). Of the seeds from 20,000 to 100,000 with three coordinators, 90,927 and
91,053 broke a promise, and 33,780 ended stuck. Only the first was read. It was not staged on real coordinators.

**How it showed.** Coordinator 3 was retired. Coordinator 1 had been replaced, and its old process lived on. Coordinator 2 was a replacement too, and so had never seen that process replaced.
Its file was changed to lead to the old process, and later back. Both processes of 1 came to lead in one term, and wrote different entries with the same ids. A saved one could then be
taken for the other.

**Cause.** A ballot names a term and a coordinator, and not a process. A voter that turns to another process rejoins first, but it can compare its trust only with the third coordinator, which it skips.

**Fix.** None was built, for lack of time to test a change to voting. [Storing the replaced processes](LA6-restart-forgets-a-replaced-process.md) closes the way for any coordinator
that saw the replacement and kept its disk. The likely fix is to store, with each vote, the process that it was given to, and to refuse the same ballot from another. A vote that is restored from
a peer would have to bring that process along. Raising the term at each rejoin would also do, but every restart of a follower would then depose the leader.

**Test.** `one_ballot_elects_one_process_whatever_the_files_say`, which is expected to fail.
