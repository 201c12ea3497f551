#!/usr/bin/env bash
# BB1. A correct musl program that cancels a thread which it has just started must run.
source tests/open-bugs/common.sh
mkdir app && musl-gcc -static -O1 -xc - -o app/node <<'C' || broken "it needs musl-gcc"
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static void *work(void *unused) { sleep(100); return 0; }
int main(int count, char **words) {
    pthread_t thread;
    pthread_create(&thread, 0, work, 0);
    if (!strcmp(words[1], "control")) usleep(1000);
    pthread_cancel(thread);
    pthread_join(thread, 0);
    fputs("done\n", stderr);
    if (count < 3) pause();
}
C
[ "$(app/node at-once exit 2>&1)" = done ] || broken "it fails on this machine"
[ "$(run finishes --seeds 0..4)" = 0 ] || broken "the control: $(tail "$work/err")"
[ "$(run finishes --seeds 0..4 --set how=at-once)" = 0 ] || wrong "$(jq -r '.failures[]?.message' "$work/out" | head -1)"
finish
