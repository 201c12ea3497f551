# XG2. Options that change a socket's behaviour were only stored

Status: fixed

**Found by** reading the table of options.

`IP_UNICAST_IF`, `IPV6_UNICAST_IF`, `SO_INCOMING_CPU`, `SO_MAX_PACING_RATE`, `TCP_CORK`, `TCP_DEFER_ACCEPT`, `TCP_FASTOPEN`, `TCP_FASTOPEN_CONNECT`,
`TCP_NOTSENT_LOWAT` and a TCP socket's `SO_LINGER` with a time could be set and read back, and did nothing. Any value but the default is now refused by name.
So are sends with `MSG_DONTROUTE`, `MSG_PROBE` or `MSG_FASTOPEN`, whose flag was ignored, and a filtered list on a strict routing socket, which was answered unfiltered. `IP_MULTICAST_IF`, `IP_MTU_DISCOVER`, `IPV6_DONTFRAG`, `SO_NO_CHECK` and
`NETLINK_CAP_ACK` are modelled instead.

**Test.** `an_option_that_is_not_modelled_is_refused_by_name`.
