# XE3: Six fresh builds take the leader past 8 GB

Status: fixed

**Found by** a measurement of the fleet's limits.

**How it showed.** With 1,000 workers asking where to get them, four builds cost the leader 534 MiB. With six it passed 8 GB and saved no verdict.

**Cause.** Each answer needs a manifest of 7 KB, and the leader loaded the whole pack of 26 MB for it. Its cache kept four packs and evicted reads
that were under way, so with five each question began another read.

**Fix.** No pack is loaded whole any more: not for a manifest, a download or the check of a submission. Chunks are read from the ledger and checked
one at a time. Reads, downloads, uploaded bytes and kept manifests each have a fixed limit, and whoever is beyond it waits. A larger cache would only
have moved the cliff, since one build may have 1 GiB. What still grows is half a MiB for each connected client that is uploading.

Reading each manifest anew was tried first. It was right, but 33,000 questions from a burst of 100 sweeps then waited up to 3.7 s on a busy machine.

**Test.** The tests of `coordinator/packs.rs`. `benches/crowd` with `--ask-for-builds` measures the memory.
