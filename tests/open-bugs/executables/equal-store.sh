#!/usr/bin/env bash
# JL3. A store that changes no byte detaches a private page from its file, as on Linux.
set -uo pipefail
said=$(cargo test --release -p executables --test scenarios -- --ignored a_store_that_changes_nothing 2>&1) && exit 0
[[ $said == *"the page has b"* ]] || exit 2
exit 1
