# X16. `init`'s sample did not compile where `serde` was optional

Status: fixed

Found by the tester of the connectors.

## How it showed

`init` exited 0, and `cargo test` then failed to compile.

## Cause

The dependency stayed optional, so tests did not have it.

## Fix

An optional dependency is added for tests, and stays optional for the package.

## Test

`the_manifest_keeps_its_sources_and_its_line_ends_and_tests_get_what_is_optional`.
