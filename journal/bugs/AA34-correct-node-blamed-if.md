# AA34. A correct node is blamed if it checks a handshake on a thread that sleeps

Status: limit

**Found by** a reader of the project's journal of bugs and its manual, a model. It was only read.

**Fixed.** A node was blamed for dropping some of a batch that it read after a blocking call, since the kit counted each datagram against its limits as it arrived. A batch
is now also counted when it is read. `a_limit_counts_a_batch_when_it_is_read` is the first case of it, and fails without the fix.

**What is left.** One thread reads a handshake in time, and another sleeps past the challenge's expiry before it checks that. The log then has a delivery, a timer and
silence. So has that of a node which refuses a valid handshake and is woken to drop the challenge. No rule on the log can pass the first and fail the second.
Such a node takes its sleep off `challenge_lifetime`, which is then the time for which it really accepts an answer.

Excusing each refusal whose challenge expires within `command_deadline` would pass both. With the default profile, where the two times are equal, it would excuse every refusal. The kit does allow for the longest lag that
a node has shown, so only a sleep that is longer than all before it is blamed.

**Test.** Expected to fail: `tests/open-bugs/kit/AA34`.

Class: wrong failure.
