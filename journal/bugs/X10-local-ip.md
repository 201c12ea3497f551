# X10. `local_ip()` failed in every node

Status: fixed

**Found by** a tester of the connectors.

**How it showed.** It returned an error about deserialisation.

**Cause.** Netlink knew only lists, and answered `EOPNOTSUPP` to all else.

**Fix.** It answers for one route and for one link, lists no neighbours, and gives `EPERM` for changes. Any other question is refused by
name.

**Test.** `on_linux::`, which also runs on the real kernel, has `route-to-an-address`.
