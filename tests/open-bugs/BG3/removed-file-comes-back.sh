#!/usr/bin/env bash
# BG3. A file of an image that was removed and synced must stay removed.
source tests/open-bugs/common.sh
mkdir app && echo job >app/job && cc -xc - -o app/node <<'C' || broken "it needs cc"
#include <stdio.h>
#include <unistd.h>
int main(void) {
    if (!unlink("/app/job")) { sync(); fputs("took the job\n", stderr); }
    pause();
}
C
[ "$(run once --seeds 4)" = 0 ] || broken "the control: $(tail "$work/err")"
[ "$(run once --seeds 4 --set image=run)" = 0 ] || wrong "the file is back: $(jq -r '.failures[]?.message' "$work/out" | head -1)"
finish
