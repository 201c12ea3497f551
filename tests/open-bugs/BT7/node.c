#include <pthread.h>

int main(void) {
  static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  static pthread_cond_t stop = PTHREAD_COND_INITIALIZER;
  for (pthread_mutex_lock(&mutex);;) pthread_cond_wait(&stop, &mutex);
}
