# BV3. A node that drains its inputs at `SIGTERM` now loses a command that came a second before the signal

Status: fixed

**Found by** a tester of the fixes, a model. Class: wrong failure.

**Caused by the fix** d1fb36a8 (BP6). It passes at a2b645f4.

**Promise.** linux.md: "A pause acts as `SIGSTOP` and `SIGCONT` do". order.md now puts signals first, but on Linux only the *handler* comes first: what arrived during the stop is already in its queue when the process next looks.

**How it showed.** A tokio node loops on `select! { biased; command => serve, terminate => return }`, so it serves all that is queued before it stops. The scenario pauses it while it is idle, gives a command, lets a second pass, sends `SIGTERM` and resumes it. The node finds no command, and exits. The command is lost in silence, and the wait for its answer fails. No real queue can do that. With `split_backlogs`, a datagram that reached its socket a second before the signal is missed in the same way, and that too passed before.

**Control.** It passes without the pause. Without `split_backlogs`, the datagram is served with the pause too, since `has_backlog` holds the threads for it.

**Cause.** `keep_if_paused` puts the signal in front of the commands, and `has_backlog` (`world/nodes/pauses.rs`) holds the node's threads only for signals, datagrams and streams. So the signal's turn runs to the exit before the command is queued.

**Fix.** A signal that does not end the process waits *behind* the other inputs, and no thread runs until it has been given. So its handler is still the first code to run, and finds everything queued.
The cost is that `split_backlogs` does not split a backlog that has such a signal.

**Test.** `signals::a_handler_finds_all_that_came_during_the_pause` in the canaries has six orders of inputs, split and not. It failed without the fix. The tester's case is right now.
