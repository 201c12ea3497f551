#!/usr/bin/env bash
# JL3. `MADV_DONTNEED` fails on locked pages, as on Linux.
set -uo pipefail
said=$(cargo test --release -p executables --test scenarios -- --ignored advice_about_locked_pages 2>&1) && exit 0
[[ $said == *"Invalid argument"* ]] || exit 2
exit 1
