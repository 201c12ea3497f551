# AB15. The comparison with Linux leaves out the corners in which it differed. One difference of TCP was never explained

Status: open

Found in 0.4.0 by a reader of the commits and the design journal. Its class is model-labelled.

The journal lists nine corners that the steps avoid. Programs can meet these:

- `EPOLLOUT` does not come again after each UDP send.
- Which socket of several with `SO_REUSEPORT` gets a datagram, and when a receive buffer is full.
- `SO_REUSEADDR` that changes on a bound TCP socket, and `SO_BROADCAST` that changes after `connect`.
- A send from 0.0.0.0, as by a DHCP client, gives `ENETUNREACH`.

A difference with a backlog of 0 "that we did not explain" was met by giving small backlogs a step of their own. SYN cookies are only its "likely cause".
Linux's repetitions are filtered out, so no timer is compared. CI runs 60 or 150 seeds, and some differences needed 9,000.
The independent model of scenarios has no TCP, IPv6, multicast, homes or names either. limits.md says only that it has no files.

- **Class:** Wrong answer?
- **Evidence:** comparing-across-hosts.md, tcp.md, ipv6-and-groups.md
- **What would settle it:** Thousands of seeds, with small backlogs among the other steps

No fix has been tried yet.

`tests/open-bugs/scenarios/writable-again.sh` shows one of them.
