# AF9. A matrix of 100 combinations is refused as having over 10,000, if its seeds are listed

Status: open

Found in 0.4.0 by a tester of bad input and large sizes. Its class is model-labelled.

- **Class:** Broken promise.
- **Promise:** "A suite may have 10,000 combinations" (commands.md).
- **Trigger:** plain use, at a large size.
- **Steps:** give a table 101 listed seeds and a matrix of 100 values (`matrix-with-listed-seeds.sh`).
- **Expected:** 10,100 runs, or a refusal that names the seeds.
- **Got:** "the matrix has too many cells … at most 10000; use fewer values". A matrix of two values is refused too, after a table of 10,000 listed seeds.
- **How often:** 3 of 3.
- **Control:** `seeds = "0..101"` is accepted.
- **Cause:** `seedbed-format/src/suite/mod.rs:391` counts series, and divides the room by the number of listed seeds.

No fix has been tried yet.
