# WC6. A capture showed IPv4 from a dual-stack socket as IPv6

Status: fixed

Its packets had mapped addresses, so a filter on IPv4 saw only the replies.

**Test.** `crates/seedbed-report/tests/report/capture.rs`.
