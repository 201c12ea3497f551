# AG9. After a failover, small sweeps stop a long run a second time

Status: open

Found in 0.4.0 by the tester who checked clients' records. Its class is model-labelled.

- **Class:** Broken promise.
- **Promise:** Small sweeps stop no long run twice (promises.md).
- **Trigger:** an ordinary fault.
- **Steps:** a long run fills the only worker's memory. A small sweep stops it, and it begins again. Kill the leader, and submit another small sweep.
- **Expected:** the run goes on.
- **Got:** it is stopped again, and loses its work.
- **How often:** 3 of 3.
- **Control:** with no failover it is stopped once.
- **Cause:** `has_made_way` is only in the leader's memory (`dispatch/backlog.rs:55`). By reading, a new leader also times inherited runs from the takeover, so it may stop one that has nearly ended.

No fix has been tried yet.
