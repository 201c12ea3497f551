#define _GNU_SOURCE
#include <pthread.h>
#include <string.h>
#include <unistd.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_rwlock_t table = PTHREAD_RWLOCK_INITIALIZER;

// Each letter is a step, and takes 2 ms.
static void *follow(void *steps) {
  for (char *step = steps; *step; step++, usleep(2000)) {
    if (*step == 'm') pthread_mutex_lock(&mutex);
    if (*step == 'r') pthread_rwlock_rdlock(&table);
    if (*step == 'w') pthread_rwlock_wrlock(&table);
  }
  for (;;) sleep(1);
}

int main(int count, char **arguments) {
  pthread_rwlockattr_t kind;
  pthread_rwlockattr_init(&kind);
  pthread_rwlockattr_setkind_np(&kind, PTHREAD_RWLOCK_PREFER_WRITER_NONRECURSIVE_NP);
  pthread_rwlock_init(&table, &kind);
  pthread_t thread;
  for (char *steps = strtok(arguments[1], "/"); steps; steps = strtok(0, "/")) pthread_create(&thread, 0, follow, steps);
  for (;;) usleep(100000);
}
