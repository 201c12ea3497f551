#!/usr/bin/env bash
# AA38. Memory that is never touched should not count against `--memory-limit`.
source "$(dirname "$0")/common.sh"
build
[ "$(run "reserve 100" --memory-limit 500)" = 0 ] || broken "$(why)"
[ "$(run "reserve 1000" --memory-limit 500)" = 0 ] || wrong "$(why)"
finish
