#!/usr/bin/env bash
# FS2. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
compare() { DIFFERENTIAL_SEEDS=$1..$(($1 + 1)) cargo test --release -p seedbed-kernel --test linux "$2" >/dev/null 2>&1; }
result=0
for case in 100165:tcp_by_the_wrong_interface 100350:tcp_within_a_host_answers; do
    compare 0 "${case#*:}" || { echo "broken case: the control of $case"; exit 2; }
    compare "${case%:*}" "${case#*:}" || { echo "wrong: $case differs from Linux"; result=1; }
done
exit "$result"
