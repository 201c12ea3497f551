# FF4. A crash just after a failed read at a start can leave a journal cut

Status: fixed

**Found by** the developer who fixed BK1, a model.

**How it shows.** One read in about 8,000 can make fjall cut a journal if it fails. If the coordinator dies before it has put the batches back, or that write fails too, its data is damaged.
It says so. With peers it copies theirs, and a lone one has lost those writes.

**Cause.** The batches are then only in memory.

**Fix.** fjall 3.1.14 has the same reader, so the store now decides where each journal ends, from a read of its own that passes errors on. fjall is given only sound
batches, and any cut of its own is then wrong. It opens on a thread whose seccomp filter refuses `ftruncate`, apart from the length that it gives a new journal. Nothing is kept in memory, and no room is needed.

Where the kernel takes no filter, or an item begins at exactly that length, the store first makes a checkpoint: copies of the journals, and links to the other files. The next opening goes back to it,
unless this one has ended well. Copying the journals alone would not do, since fjall may flush a later journal past the cut. That way needs room for the journals.

A batch that was written to its end and does not match its checksum is now always damage, unless it is torn. fjall used to cut some of those in silence.

**Test.** `a_failed_read_at_an_opening_loses_nothing_even_if_the_process_dies`, with and without seccomp, a sealed journal and a death. It was written with the fix, and seen to fail with that switched off. The case is right now.
