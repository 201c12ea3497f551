#!/usr/bin/env bash
# BL3. A deadlock of glibc's written lock must not pass because the static program is stripped.
source tests/open-bugs/common.sh
cat >node.c <<'C'
#include <pthread.h>
#include <unistd.h>
pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
pthread_rwlock_t lock = PTHREAD_RWLOCK_INITIALIZER;
void *other(void *none) { pthread_rwlock_wrlock(&lock); usleep(1000); pthread_mutex_lock(&mutex); return none; }
int main(void) {
    pthread_t thread;
    pthread_mutex_lock(&mutex);
    pthread_create(&thread, 0, other, 0);
    usleep(2000);
    return pthread_rwlock_wrlock(&lock);
}
C
mkdir app && cc -O1 -static node.c -o app/node && cc -O1 -static -s node.c -o app/stripped || broken "cannot compile"
it=$(build scenarios) || broken "it does not compile"
[ "$(run case --build "$it" --seeds 0..3)" = 100 ] && grep -q no-deadlock "$work/out" || broken "the control"
[ "$(run case --build "$it" --seeds 0..3 --set program=stripped)" != 0 ] || wrong "the deadlock passes"
finish
