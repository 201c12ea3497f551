#!/usr/bin/env bash
# FX1. A Rust node's loop that reads the cycle counter must let other threads run.
source "$(dirname "$0")/common.sh"
build
scenario=watches
[ "$(run clock)" = 0 ] || broken "$(why)"
[ "$(run cycles)" = 0 ] || wrong "$(why)"
finish
