# AL12. With no name server, a name is a temporary failure, and not unknown

Status: fixed

Found in 0.4.0 by a tester of executables. Its class is model-labelled.

- **Class:** Wrong answer. **Trigger:** plain use.
- **Promise:** "Without a server, a name is unknown at once" (faults.md). An executable has "the same network".
- **Steps:** `unknown-name.sh`. Call `getaddrinfo("boot.example")` in a scenario with no names.
- **Expected:** `EAI_NONAME`.
- **Got:** `EAI_AGAIN` in C and Node.js, and "connection refused" in Go. So a program takes its path for retries.
- **How often:** every run, in three languages.
- **Control:** `localhost` is found. With a name server, the answer is `EAI_NONAME`.
- **Cause:** `seedbed-kernel/src/sockets/forwarder.rs:30` leaves the query to a closed port. Only Rust nodes' hook says "unknown" (`seedbed-host/src/seal/libc/names.rs:118`). That promise's "IPv4 first" does not hold either: glibc listed IPv6 first.

**Fix.** Without a server, the machine's forwarder answers that the name is unknown, to every resolver. glibc's order was right, and Rust nodes [now have it too](BI10-first-address-of-a-name.md).

**Test.** `without_a_server_a_name_is_unknown_at_once`. It failed before the fix. The tester's case was run again, and passes.
