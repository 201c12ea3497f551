# K20: Old founding directories can found a smaller, empty cluster

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** Three of five founding directories from 0.1.0, with files cut to three addresses, led an empty cluster.

**Cause.** Those directories do not give the size, so the configuration file was believed.

**Fix.** Such a directory founds nothing until the number is added, and the log says how. It can still copy a history from its
peers. A cluster that 0.1.0 created and never started needs that edit.

**Test.** `founding_disks_of_format_1_do_not_trust_their_files_for_the_clusters_size`.
