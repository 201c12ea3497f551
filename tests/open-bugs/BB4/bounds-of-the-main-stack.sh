#!/usr/bin/env bash
# BB4. A correct musl program that asks for its main thread's stack must run.
source tests/open-bugs/common.sh
mkdir app && musl-gcc -static -O1 -xc - -o app/node <<'C' || broken "it needs musl-gcc"
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static void *ask(void *unused) {
    pthread_attr_t attributes;
    if (!pthread_getattr_np(pthread_self(), &attributes)) fputs("done\n", stderr);
    return 0;
}
int main(int count, char **words) {
    pthread_t thread;
    if (strcmp(words[1], "control")) ask(0); else pthread_create(&thread, 0, ask, 0);
    if (count < 3) pause();
}
C
[ "$(app/node main exit 2>&1)" = done ] || broken "it fails on this machine"
[ "$(run finishes --seeds 0..4)" = 0 ] || broken "the control: $(tail "$work/err")"
[ "$(run finishes --seeds 0..4 --set how=main)" = 0 ] || wrong "$(jq -r '.failures[]?.message' "$work/out" | head -1)"
finish
