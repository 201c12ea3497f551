# U15. `init` changed a dependency's source and a manifest's line ends

Status: fixed

Found by the tester of a team's week.

## How it showed

It pointed an existing `seedbed-node` at another source, and said "Added". CRLF became LF.

## Cause

It ran `cargo add` whatever the manifest had, and `toml_edit` writes LF.

## Fix

A seedbed crate that the manifest has is kept, and `init` says so. A manifest that had CRLF gets it back.

## Test

`the_manifest_keeps_its_sources_and_its_line_ends_and_tests_get_what_is_optional`.
