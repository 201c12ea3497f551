# BB7. Changing `vec![0; 8]` to `vec![0, 8]` in a scenario is confirmed as a fix

Status: open

A tester of the clients and connectors, a model, found it, from another tester's reading.

**Promise.** "Only the scenario that failed confirms a fix". Of its source, only "comments and layout do not count" (`docs/failures.md`).

**How it shows.** `semicolon-is-no-edit.sh`. A node mishandles commands of eight bytes. The scenario sends `vec![0; 8]`, and fails. Change that to `vec![0, 8]`, and leave the node as it is.
`replay --adapt` says "PASS … the failure was not found in 827 runs". Inside the pattern of an `event!`, the same edit is noticed.

**How often.** 2 of 2.

**Control.** `vec![0; 2]` is `STALE`.

**Cause.** `add` (`seedbed-macros/src/helpers/source.rs`) leaves every `,` and `;` out of the hash, and the contents of commands do not count among the calls.

Class: wrong pass. The trigger is a rare edit.
