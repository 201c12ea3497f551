#!/usr/bin/env bash
# BG2. A program that has jumped out of a fault's handler must be able to exit with 0.
source tests/open-bugs/common.sh
mkdir app && cc -O0 -xc - -o app/node <<'C' || broken "it needs cc"
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static sigjmp_buf back;
static void jump(int number) { siglongjmp(back, 1); }
static void stop(int number) {}
static void try_an_instruction(void) { volatile char frame[512] = {0}; __asm__ volatile("ud2"); }
int main(int count, char **words) {
    signal(SIGTERM, stop);
    signal(SIGILL, jump);
    if (!sigsetjmp(back, 1) && strcmp(words[1], "control")) try_an_instruction();
    signal(SIGILL, SIG_DFL);
    fputs("ready\n", stderr);
    pause();
}
C
timeout --preserve-status 2 app/node probe 2>/dev/null || broken "it fails on this machine"
[ "$(run stops --seeds 4)" = 0 ] || broken "the control: $(tail "$work/err")"
[ "$(run stops --seeds 4 --set how=probe)" = 0 ] || wrong "$(jq -r '.failures[]?.message' "$work/out" | head -1)"
finish
