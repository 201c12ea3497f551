#!/usr/bin/env bash
# OB1. A discv5 program with no driver can open no session. It ignores every challenge, or answers each with a bad handshake.
source "$(dirname "$0")/common.sh"
build geth geth-build
run=(run network --build geth-build --seeds 16 --set faults=none --jobs 4 --fail-fast)

[ "$(status "${run[@]}")" = 0 ] || broken "the correct program: $(headline)"
[ "$(status "${run[@]}" --set defect=never-challenges)" = 100 ] || broken "a defect in its other role: $(headline)"
for defect in misreads-challenges ignores-challenges; do
    must_fail $defect "${run[@]}" --set defect=$defect
done
finish
