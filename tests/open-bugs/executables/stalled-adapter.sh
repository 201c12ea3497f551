#!/usr/bin/env bash
# JL4. No stall of an executable is placed at a line of Rust.
set -uo pipefail
said=$(cargo test --release -p executables --test scenarios -- --ignored a_stall_is_placed_at_no_line 2>&1) && exit 0
[[ $said == *"a stall has a line"* ]] || exit 2
exit 1
