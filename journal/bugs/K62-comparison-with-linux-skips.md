# K62. The comparison with Linux skipped some answers

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** It ignored which error `rename` gave whenever a path ended in a slash, and made no empty writes to pairs, and no
edge-triggered waits for `EPOLLOUT`. Apart from that, a test of later failures had been given a smaller workload.

**Cause.** Each had once disagreed with the real kernel, and was left out whole.

**Fix.** All of those are compared again, and so are three corners that the list of known bugs had missed. Each difference was the model's, or one between releases, and the model now gives the answer of Linux 7.3.

| Corner | What Linux does |
| --- | --- |
| `rename` | It notices that one path lies within the other before it reports a file's final slash. Older releases do the reverse |
| Empty writes | Closing with one empty packet unread is no reset, but with two it is. A first guess, that empty packets never count, failed at seed 201 |
| `EPOLLOUT` | It repeats when a socket's write has been read whole or thrown away, when a message could not be sent, and when a pipe that was full is read. The model repeated it at every read and close |
| `FIONREAD` | A pipe that has lost its reader still counts its bytes |
| `IP_PKTINFO` | A datagram that came before the option was set has no interface |
| A disconnected socket | It still filters IPv6 datagrams by its old peer |

The streams and the UDP subject then agreed on 10,000 seeds each, and the files on 4,000. A kernel before 7 still skips the first three rows. None was at hand, so the release in which each changed is not known.

The test of later failures has its first workload, its three defects and its bound of three again. It keeps the smaller budget for shrinking, which it does not test, and takes 17 s on a loaded machine.

**What is left.** A connected IPv6 socket that turns to a peer of the other version stays half in each on Linux: it can report `::1` as its own address and an IPv4 peer. Following that needs two addresses at each end of every socket,
for a state that needs a peer at `::1`, since nodes have no other IPv6 address. The steps still avoid it, and the manual lists it.

**Test.** `cargo test --package seedbed-kernel --test linux`. The rows for `EPOLLOUT`, `IP_PKTINFO` and the disconnected socket were seen to fail it here before their fixes, and the first two in the earlier attempt. The remainder is `tests/open-bugs/linux/other-version`.
