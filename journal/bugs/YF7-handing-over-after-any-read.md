# YF7. Reading a pipe or a device undid a hand-over

Status: fixed

**Found by** a tester of the second fix of TD1. Release 0.3.0 did not have it.

**How it showed.** A `run` that started its `main` thread, and then read a pipe, `/dev/urandom` or the number of processors, failed `no-escape`.

**Cause.** The host guessed from a call's number that it looked at the disk, and so counted every `open` and `read`.

**Fix.** That list is gone. The kernel's file system reports when a call looks for one of the node's own files, or reads one. Pipes, sockets,
devices and the facts about the machine are not such files. Dropping the rule about the disk altogether would let a `run` pass that gives up for a missing key.

**Test.** `returns::pipes_devices_and_facts_about_the_machine_undo_no_hand_over`.
