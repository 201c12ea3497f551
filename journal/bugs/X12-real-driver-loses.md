# X12. The real driver lost what the simulator kept

Status: fixed

**Found by** a tester of the connectors.

**How it showed.** An unsynced value did not outlast the process. A datagram to a mapped address vanished. A sync replaced a symbolic link,
and made a private disk readable by all.

**Cause.** Values were held in the process, errors of sending were dropped, and the new file was renamed over whatever had the name.

**Fix.** Writes go to a journal that is never synced and is bound to the file's checksum. Making the simulator lose them instead would have
been shorter, but would turn passing scenarios red and keep the real loss. An IPv4 socket unmaps its destination. Links are followed, and
permissions are copied before any byte is written. Each write costs a system call, and a disk has one more file.

**Test.** The tests of `udp/disk.rs`, `a_disk_behind_a_link_gets_the_values_and_stays_private` and `an_ipv4_node_reaches_a_mapped_address`.
The test of a restart expected the loss, and now expects the value. The tester's case fails on 4d099a0; this test was not run against that
code.
