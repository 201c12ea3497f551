# AG2. One failover makes `--for 6s` take 43 s if the suite has short and long runs

Status: open

Found in 0.4.0 by the tester who checked clients' records. Its class is model-labelled.

- **Class:** Broken promise.
- **Promise:** "After a failover, one to three seconds' worth of further runs, and one for each free slot that has the memory, count as started too" (sweeps.md).
- **Trigger:** an ordinary fault.
- **Steps:** two tables each have a matrix of 30. One's runs take 2 ms, and the other's 3 s. Use `--for 6s` on two slots. Kill the leader a second after the first 30 verdicts.
- **Expected:** about eight long runs at most.
- **Got:** 30 long runs, in 43 s. The excess is a count, so it grows with the runs' length.
- **How often:** 3 of 3.
- **Control:** with no failover, four long runs in 7 s.
- **Cause:** each run that ends admits up to three more, whatever those cost (`dispatch/rotation.rs:100`, `:112`). The stored number never falls before the deadline (`ledger/machine/sweeps.rs:137`). A new leader takes all for started (`rotation.rs:61`). RB4 fixed another source of the same excess.

No fix has been tried yet.
