# BD4. A tapped node may accept an answer to an expired challenge, if it handles datagrams 2 ms after they arrive

Status: open

**Found by** a tester of the fixes to the discovery kit, a model.

**Promise.** `sessions-sound/stale`: "A challenge is answered at most once, and not after it has expired, in any boot" (`docs/internals/stock-checks.md`). A node with a tap has its `command_deadline` to act on a handshake.

**How it showed.** Ada's handshake is held for 10 s. Bob, whose profile says 2 s and whose challenges never expire, accepts it and answers the ping in it. All 16 runs pass, and the script sees the pong arrive in each.

**Control.** If Bob handles datagrams at once, the check fails him at seed 0. A correct Bob with the same queue passes.

**Cause.** `SessionsSound::see` in `checks/sessions_sound.rs` judges only if `History::answering` says that the handshake is still being handled. After a timer it is not, and nothing remembers that a stale handshake has arrived.

**Test.** Expected to fail: `tests/open-bugs/BD4/run`.

Class: wrong pass. It takes a late handshake, and a node that does not act at the instant of arrival.
