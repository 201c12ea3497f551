#!/usr/bin/env bash
# BT14. A correct run with many graceful exits now takes minutes in place of seconds, and `--wall-limit` does not stop it.
source tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
within() { timeout "$1" "$seedbed" run case --build "$it" --seed 0 --wall-limit 20s --set "exits=$2" --out "$work/results" >"$work/out" 2>&1; }
within 90 false || broken "the control"
within 100 true
[ $? != 124 ] || wrong "no verdict after five times the wall limit"
finish
