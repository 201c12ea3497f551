# AA34. A correct node is blamed if it checks a handshake on a thread that sleeps

Status: fixed

**Found by** a reader of the project's journal of bugs and its manual, a model. It was only read.

**Fixed.** A node was blamed for dropping some of a batch that it read after a blocking call, since the kit counted each datagram against its limits as it arrived. A batch
is now also counted when it is read. `a_limit_counts_a_batch_when_it_is_read` is the first case of it, and fails without the fix.

**Fixed too.** One thread reads a handshake in time, and another sleeps past the challenge's expiry before it checks that. The log then has a delivery, a timer and
silence. So has that of a node which refuses a valid handshake and is woken to drop the challenge. No rule on the log can pass the first and fail the second, so the node
declares the wait, as `Profile::handshake_check_delay`. It is 0 by default. A refusal whose challenge has since expired says how long it had left, and names the field.

Excusing each refusal whose challenge expires within `command_deadline` would pass both nodes. With the default profile, where the two times are equal, it would excuse every refusal.

**Test.** `a_challenge_may_expire_only_within_the_declared_wait_for_the_check` tries 56 pairs of a delay and a time left, and fails without the fix.
