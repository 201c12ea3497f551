# K62. The comparison with Linux skipped some answers

Status: fixed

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

The last corner was a connected IPv6 socket that turns to a peer of the other version. Linux leaves it half in each: it reports `::1` as its own address and an IPv4 peer, sends from an
IPv4 address, and hears no reply. The model moved it wholly to IPv4. Following Linux was first thought to need two addresses at each end of every socket. It needs one field, the source that the second
`connect` chose. A refusal was considered, but the comparison would then still have had to avoid the call. The steps now avoid nothing, and a second mix of them connects about six times as often. Both agreed on 3,000 seeds.

**Test.** `cargo test --package seedbed-kernel --test linux`. The rows for `EPOLLOUT`, `IP_PKTINFO` and the disconnected socket, and the change of version, were seen to fail it here before their fixes, and the first two rows in the earlier attempt.
