#!/usr/bin/env bash
# AA17. A thread that has read a lock and then waits to write it is in a deadlock, although another can wake.
source "$(dirname "$0")/common.sh"
compile node <<'C'
#include <pthread.h>
#include <unistd.h>
static pthread_rwlock_t table = PTHREAD_RWLOCK_INITIALIZER;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static void *work(void *how) {
    if (*(char *)how == 'r') pthread_rwlock_rdlock(&table), pthread_rwlock_wrlock(&table);
    else pthread_mutex_lock(&mutex), pthread_mutex_lock(&mutex);
    return 0;
}
int main(int count, char **words) {
    pthread_create(&(pthread_t){0}, 0, work, words[1]);
    for (;;) sleep(1);
}
C
build
[ "$(run "start node mutex;run 5")" = 100 ] && grep -q no-deadlock said || broken "$(tail -5 said)"
[ "$(run "start node reader;run 5")" != 0 ] || wrong "the deadlock passes"
finish
