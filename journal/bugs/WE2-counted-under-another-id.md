# WE2. A counted failure of an own check took the id of another bug

Status: fixed

This is [WB4](WB4-a-list-merges-two-groups.md). `cargo_test_goes_on_past_known_failures_and_reports_idle_entries` had been changed to take its expected count from a run
with the list, which hid it. It again takes it from a run without one, and the test of a suite compares each run's group too.
