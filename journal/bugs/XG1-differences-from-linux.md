# XG1. Sockets answered unlike Linux in fifteen known ways

Status: fixed

**Found by** reading the model beside a probe of Linux 7.3.

- `eth0` lacked the flags for broadcast and multicast, and had no MTU, so a datagram that may not be fragmented could be of any size.
- Any join succeeded. Port 80 could be bound without the right. `IP_BIND_ADDRESS_NO_PORT` was ignored.
- An error from another machine lost its payload. Both kinds of timestamp came at once. A group's datagram named its sender as the local address.
- A time to live of -1 was rejected, and priority 7, a foreign `IP_MULTICAST_IF` and an IPv6 loop of 2 were taken.
- TCP had UDP's buffer sizes, raised no `SIGPIPE`, and gave wrong errors for a group and for `AF_UNSPEC`.
- Bad flags of `accept4` and a listener's `FIONREAD` passed. Two Unix sockets that were bound without a name clashed.
- `getaddrinfo` knew no `%scope`, `AI_V4MAPPED` or `AI_CANONNAME`.

The root was that the comparison with Linux tried only the options and addresses that someone had listed. It now has to try all that the model accepts.

**Test.** The subjects of `crates/seedbed-kernel/tests/linux/sockets`, `only_a_node_with_the_right_binds_a_low_port`, and the programs `unconnected-stream`,
`scoped-host`, `mapped-host` and `canonical-host` of the canaries' `on_linux`.
