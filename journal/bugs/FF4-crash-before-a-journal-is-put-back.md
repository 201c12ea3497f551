# FF4. A crash just after a failed read at a start can leave a journal cut

Status: open

**Found by** the developer who fixed BK1, a model.

**How it shows.** One read in about 8,000 can make fjall cut a journal if it fails. If the coordinator dies before it has put the batches back, or that write fails too, its data is damaged.
It says so. With peers it copies theirs, and a lone one has lost those writes.

**Cause.** The batches are then only in memory.

**Left to try.** Have fjall's `JournalReader::next` pass on `Error::Storage(Io)`, which needs a release of it or a fork. A copy on disk would need room that a full disk lacks.

**Test.** The expected failure `ledger/crash-before-a-journal-is-put-back.py`.
