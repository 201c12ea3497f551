# AG4. Deleting sweeps of a similar build makes a slow submission exit 2

Status: open

Found in 0.4.0 by the tester who checked clients' records. Its class is model-labelled.

- **Class:** Wrong failure.
- **Promise:** Status 2 is for bad input (commands.md). `delete` removes "the sweep, its verdicts and its traces, and its build" (fleet.md), and not another client's upload.
- **Trigger:** a rare combination, with no fault. No kept sweep may hold the shared chunks.
- **Steps:** one client uploads at 500 KB/s. Every 4 s another submits a sweep of a slightly different build, waits for it, and deletes it.
- **Expected:** both clients exit 0.
- **Got:** the slow one exits 2 after about 47 s: "file … has not been uploaded, or its sweep was deleted".
- **How often:** 3 of 3.
- **Control:** without the deletions it exits 0 in 13 s.
- **Cause:** an uploaded chunk loses its hour of grace once another build holds it. It is then freed with none (`ledger/machine/files.rs:96`). The client gives up after five uploads (`client/mod.rs:116`). L12 needed the same build. With shared chunks, any similar one will do.

No fix has been tried yet.
