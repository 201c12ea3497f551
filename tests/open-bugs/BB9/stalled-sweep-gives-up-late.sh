#!/usr/bin/env bash
# BB9. A sweep whose own cluster has no leader must exit 1 after about 45 s. It takes three minutes.
source tests/open-bugs/common.sh
built=$(build) && cp "$built" built || broken "it does not compile"
printf '[[runs]]\nscenario = "parses"\nseeds = %s\n' 20 > small.toml
sed 's/= 20$/= 1000000/' small.toml > large.toml
[ "$(status sweep small.toml --build built --out small)" = 0 ] || broken "the control: $(tail "$work/err")"

"$seedbed" sweep large.toml --build built --out large > said 2>&1 & sweep=$!
for _ in $(seq 600); do grep -q submitted said && break; sleep 0.1; done
mapfile -t paused < <(ps -o pid=,args= --ppid $sweep | awk '/ coordinator /{print $1}' | head -2)
[ ${#paused[@]} = 2 ] || { kill $sweep; broken "$(tail said)"; }
kill -STOP "${paused[@]}"
SECONDS=0
while kill -0 $sweep 2> /dev/null && ((SECONDS < 240)); do sleep 1; done
took=$SECONDS
kill -0 $sweep 2> /dev/null && kill -CONT "${paused[@]}" && kill $sweep
wait $sweep
((took < 90)) || wrong "it took $took s, and said: $(grep '^error' said)"
finish
