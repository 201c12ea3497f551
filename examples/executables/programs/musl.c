// The cases of `locks.c` alone, for musl.
#define _GNU_SOURCE
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#define FUTEX_WAIT_PRIVATE 128
#define PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP {{{PTHREAD_MUTEX_RECURSIVE}}}

static char argument[200];
static volatile long flag;

static pthread_t start(void *(*routine)(void *), void *given) {
  pthread_t thread;
  pthread_create(&thread, 0, routine, given);
  return thread;
}

#include "locks.c"

int main(void) {
  for (char line[200], name[200]; fgets(line, sizeof line, stdin); puts("done"), fflush(stdout)) {
    sscanf(line, "%s %s", name, argument);
    (*name == 'l' ? lock_steps : main_steps)();
  }
}
