# TO4. Scattered stores into mapped files failed as invalid memory, since TM4's fix

Status: fixed

**Found by** a second tester of the fixes to hosting.

**How it showed.** 150 nodes that each stored into every second page of 2 MiB failed `no-escape`.

**Cause.** Each page that was made writable among watched ones split a mapping of the real process, until `vm.max_map_count` was reached. I
had seen that risk when I wrote [TM4](TM4-touched-pages-have-no-space.md)'s fix, and wrongly judged that no test would be so large.

**Fix.** A boot keeps at most 32 writable stretches, and the oldest is made read-only again. Ceasing to watch would have been cheaper, but
would miss stores on a full disk. The cost is a fault for nearly every store of a node that scatters them over more places than that.

**Test.** `full_disks::scattered_stores_do_not_use_up_the_machines_mappings`. It was not run without the fix; it has the sizes of the
tester's case.
