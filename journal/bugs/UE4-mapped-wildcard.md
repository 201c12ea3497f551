# UE4. A socket bound to `[::ffff:0.0.0.0]` was disconnected otherwise than on Linux

Status: fixed

**Found by** a tester of the last fixes.

**How it showed.** After a connection was dissolved, the socket went back to the wildcard. Linux keeps the address that `connect` chose.

**Cause.** Linux takes only `[::]` for an IPv6 socket's wildcard there. The comparison never drew the mapped form.

**Fix.** The model keeps the address too. The comparison now draws that form, and at once found a second difference: such a socket does not clash with one that `connect` has named `::1`, though an IPv4 socket's wildcard does. Both UDP mixes then agreed on 5,000 seeds.

**Test.** `cargo test --package seedbed-kernel --test linux udp_`, which failed for each difference before its fix.
