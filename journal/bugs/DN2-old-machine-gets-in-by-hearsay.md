# DN2. An old machine that boots again gets in by hearsay

Status: open

**Found by** a tester, a model, in 0.6.0.

**How it showed.** 2 had been replaced, and its successor had the only copy of a sweep. 1 started on an empty disk with a file that led to the old 2, which booted. The sweep was gone, and its holder exited as replaced.

**Cause.** The old machine took a fresh rank at once. 1 checked it at the old address and passed it on, and 3 took it unchecked.

**Fix.** A process takes a rank only after the peers that it needs have reached it, and each checks again when it is surveyed. A disk that a move has left behind takes none, even if every file leads to it. See [the rules](../replaced-processes.md).

If every file leads to a machine that has a new host name, or data of 0.6.0, it is still let in (OE1, OE2). A start on a wrong, empty directory now leaves the true one refused (OE3).

**Cost.** A replacement waits for every file that it needs. Moving back needs an empty directory.

**Test.** `a_process_that_only_one_file_leads_to_takes_no_rank`, `a_replaced_machine_that_takes_its_address_back_is_refused` and `a_coordinator_moves_back_on_an_empty_directory_or_if_the_loss_is_accepted`.

**What is left.** Its own case is right. But a replaced machine with a new host name (OE1), or with data of 0.6.0 (OE2), still gets in. Naming the disk in place of its place is left to try.
