# L1: After a failed sync, the next reboot can lose the whole ledger

Status: fixed

**Found by** a tester of the ledger.

**How it showed.** Three coordinators had ext4 disks on a thin pool that was full for a few seconds. They rejoined and saved more
verdicts. After a clean stop and a remount, each whose sync had failed found its data damaged.

**Cause.** Linux marks a page clean when writing it has failed. The store was closed and opened again, fjall replayed its journal
from the page cache, and a second sync succeeded without writing that page. Later writes went after a hole that only the next
mount could see.

**Fix.** Opening writes the used part of each journal over itself and syncs it. A file of a restored copy whose sync fails is
written again too, so that the next start's sync covers it. The tester had first tried dropping the cached pages, after which
reads kept failing.

The tester's patch wrote whole pages and took no lock. A second process on the same directory would then have written zeros over
the end of a live journal, so this takes fjall's lock first and stops at the last used byte.

Each start, and each retry on a failed disk, writes its journals once more: up to about 128 MiB. On a file system that copies on
write, that needs as much free space. The time was not measured.

**Test.** `every_journal_is_written_again_before_the_coordinator_votes` sees the writes. Only a real block device shows the loss
itself, and no test in CI has one. `a_second_process_neither_judges_nor_touches_a_store_that_is_open` covers the lock.
