#!/usr/bin/env bash
# BG5. An uncaught error that ends Node.js must fail, even if a handler has logged it first.
source tests/open-bugs/common.sh
[ -x /usr/bin/node ] || broken "it needs Node.js"
[ "$(run crashes --seeds 4)" = 100 ] || broken "the control does not fail: $(tail "$work/err")"
case $(run crashes --seeds 4 --set logs=true) in
  100) ;;
  0) wrong "a crash passes for an allowed exit" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
finish
