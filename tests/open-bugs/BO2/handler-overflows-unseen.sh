#!/usr/bin/env bash
# BO2. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
echo 'extern "C" int answer(); int main() { return answer() != 42; }' >main.cc
c++ -DTRIGGER library.cc main.cc -o native || broken "no native program"
./native
[[ $? == 139 ]] || broken "Linux does otherwise"
it=$(build scenarios) || broken "it does not compile"
[[ $(run case --build "$it" --seeds 0..3) == 100 ]] || broken "the control: $(tail -3 "$work/err")"
echo TRIGGER >when
it=$(build scenarios) || broken "it does not compile again"
timeout 25 "$seedbed" run case --build "$it" --seeds 0..3 --out "$work/second" >"$work/out" 2>&1
code=$?
[[ $code == 100 ]] || wrong "a signal handler overflows a stack of 64 KiB by 19 KiB, and passes (status $code): $(tail -2 "$work/out")"
finish
