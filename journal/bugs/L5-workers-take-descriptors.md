# L5: Workers take the ledger's file descriptors, and the cluster stops

Status: fixed

**Found by** a tester of the ledger.

**How it showed.** With a limit of 128 files and 130 workers, two coordinators' disks failed with `Too many open files`.

**Cause.** A coordinator accepted connections until no descriptor was left.

**Fix.** The limit is shared out: first the store and the peers, then handshakes, then callers, of which workers' sessions cannot
take all. A caller beyond its share is hung up on and tries again, and the coordinator warns. A hard limit of 1,024 now admits
about 700 workers.

**Test.** `workers_leave_room_for_clients_and_nobody_keeps_a_peer_out`. No test lowers a real limit.
