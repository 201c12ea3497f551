#include <pthread.h>
#include <signal.h>
static char* top;
static void down() { volatile char frame[64]; frame[0] = 1; if ((char*)frame > top - 85000) down(); frame[1] = 2; }
static void* body(void*) {
    char here;
    top = &here;
#ifdef TRIGGER
    signal(SIGUSR1, [](int) { down(); });
    raise(SIGUSR1);
#else
    down();
#endif
    return 0;
}
extern "C" int answer() {
    pthread_attr_t a; pthread_t t;
    pthread_attr_init(&a); pthread_attr_setstacksize(&a, 64 << 10);
    return pthread_create(&t, &a, body, 0) || pthread_join(t, 0) ? 0 : 42;
}
