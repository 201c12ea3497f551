#!/usr/bin/env bash
# BB11. `preempt` must find an executable's race whose gap has a reading of the clock.
source tests/open-bugs/common.sh
mkdir app && cc -O1 -pthread -xc - -o app/node <<'C' || broken "cannot compile"
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static volatile int total;
static void *add(void *how) {
    for (int i = 0; i < 3; i++) {
        usleep(1000);
        struct timespec now;
        int before = total;
        if (strcmp(how, "control")) clock_gettime(CLOCK_MONOTONIC, &now);
        else syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
        total = before + 1;
    }
    return 0;
}
int main(int count, char **words) {
    pthread_t thread;
    pthread_create(&thread, 0, add, words[1]);
    add(words[1]);
    pthread_join(thread, 0);
    fputs(total == 6 ? "right\n" : "lost\n", stderr);
    pause();
}
C
[ "$(run counts --seeds 0..50)" = 100 ] && grep -q 'a lost update' "$work/out" || broken "the control: $(tail "$work/err")"
echo "the control fails $(jq 'select(.type == "summary").fail' "$work/out") of 50"
[ "$(run counts --seeds 0..1000 --fail-fast --set how=usual)" != 0 ] || wrong "the race passes 1,000 runs"
finish
