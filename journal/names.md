# Names

## The problem

`getaddrinfo` read only `/etc/hosts`, and took no time. So a node that waits for its resolver, or outlives a stale answer, could not be caught, and TXT records (`/dnsaddr`, Ethereum's lists) could not be given at all.

## The server

It is a node, so losses, delays, partitions, pauses, restarts, gates, shrinking, the search, the story and the capture all apply with no new kind of decision.

| How it learns the names | Verdict |
| --- | --- |
| Commands | A restart would lose them, every move would need one, and monitors decode commands as the scenario's type |
| A table shared with the world | Only plain data may pass between the world and a node |
| The world works out each answer on delivery, and the node sends it back | Chosen |

`View::nodes` leaves it out, or a condition on all nodes would wait for it. It is never moved or put behind a NAT, since a resolver knows it only by its address.

## Finding the server

| Option | Verdict |
| --- | --- |
| `/etc/resolv.conf` names the server once there is one | hickory reads the file once, at boot. A node usually starts before the name that stands for it is added, and would never find the server |
| The file always names a fixed address | Every run with a resolver would send to nobody and wait, where a lookup fails at once today |
| The file names 127.0.0.1, as before, and the machine forwards what no socket there takes | Chosen. Containers do the same. It also serves nodes of either family, and lets queries be labelled without the node's classifier |

## `getaddrinfo`

glibc's own would load the real machine's services, and share its state among nodes. Ours sends the queries from the node's sockets, with `simple-dns` and `resolv-conf` for the formats.

glibc puts IPv6 first where both have a route, and so do we. At first we put IPv4 first, as a common line of `/etc/gai.conf` does, which [passed a real bug](bugs/BI10-first-address-of-a-name.md). The reason was that `add_name` publishes both of a node's addresses unasked, and a program that
takes the first address for its IPv4 socket is right wherever its names have only A records.
