# BD4. A tapped node may accept an answer to an expired challenge, if it handles datagrams 2 ms after they arrive

Status: fixed

**Found by** a tester of the fixes to the discovery kit, a model.

**Promise.** `sessions-sound/stale`: "A challenge is answered at most once, and not after it has expired, in any boot" (`docs/internals/stock-checks.md`). A node with a tap has its `command_deadline` to act on a handshake.

**How it showed.** Ada's handshake is held for 10 s. Bob, whose profile says 2 s and whose challenges never expire, accepts it and answers the ping in it. All 16 runs pass, and the script sees the pong arrive in each.

**Control.** If Bob handles datagrams at once, the check fails him at seed 0. A correct Bob with the same queue passes.

**Cause.** `SessionsSound::see` in `checks/sessions_sound.rs` judges only if `History::answering` says that the handshake is still being handled. After a timer it is not, and nothing remembers that a stale handshake has arrived.

**Fix.** For a node that may lag, the kit counts the timely handshakes of each peer that it has not been seen to accept. An acceptance that none of them accounts for, within `command_deadline` of a late one, fails. So a timely handshake that was refused hides one late one, and a copy that comes before its challenge expires is still judged only if it is handled at once.

**Test.** `a_node_that_acts_late_must_refuse_a_late_handshake_too`.

Class: wrong pass. It takes a late handshake, and a node that does not act at the instant of arrival.
