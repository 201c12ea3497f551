// The cases in which threads wait for each other. `cases.c` includes them.

static pthread_mutex_t locks[2] = {PTHREAD_MUTEX_INITIALIZER, PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP};
static pthread_rwlock_t table = PTHREAD_RWLOCK_INITIALIZER;
static pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
static pthread_t followers[8];
static pthread_once_t once = PTHREAD_ONCE_INIT;
static sem_t never_posted, jobs;

// A lock of the program's own, which guards its process id where glibc's mutex has its owner.
static struct { int word, unused, pid, users, kind; } own;

static void ignore(int number) { (void)number; }

static void lock_first(void) { usleep(2000), pthread_mutex_lock(locks); }

static void *follow(void *steps) {
  for (char *step = steps; *step; step++, usleep(1000)) switch (*step) {
    case 'a': case 'b': pthread_mutex_lock(&locks[*step - 'a']); break;
    case 'A': case 'B': pthread_mutex_unlock(&locks[*step - 'A']); break;
    case 't': pthread_mutex_timedlock(locks, &(struct timespec){time(0) + 100}); break;
    case 'r': pthread_rwlock_rdlock(&table); break;
    case 'w': pthread_rwlock_wrlock(&table); break;
    case 'W': pthread_rwlock_timedwrlock(&table, &(struct timespec){time(0) + 100}); break;
#ifdef __GLIBC__
    case 'P': table = (pthread_rwlock_t)PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP; break;
#endif
    case 'i': pthread_once(&once, lock_first); break;
    case 'e': sem_init(&never_posted, 0, 0), sem_wait(&never_posted); break;
    case 'E': for (;;) sem_wait(&jobs);
    case 'U': sem_post(&jobs), _exit(0);
    case 'V': pthread_mutex_unlock(locks), _exit(0);
    case 'R': pthread_rwlock_unlock(&table); break;
    case '*': step = (char *)steps + strspn(steps, "Pz.") - 1; break;
    case 'z': sleep(1); break;
    case 'c': pthread_cond_wait(&condition, &locks[1]); break;
    case 'n': pthread_cond_signal(&condition); break;
    case 'k': for (signal(SIGUSR1, ignore);; usleep(100000)) pthread_kill(*followers, SIGUSR1);
    case 'p': pause(); break;
    case 's': flockfile(stderr); break;
    case 'o':
      own.pid = getpid(), own.users = 1;
      for (int held = 1; __sync_lock_test_and_set(&own.word, held); held = 2) syscall(SYS_futex, &own.word, FUTEX_WAIT_PRIVATE, own.word = 2, 0);
      break;
    case 'f': syscall(SYS_futex, &(int){7}, FUTEX_WAIT_PRIVATE, 7, 0); break;
    case 'y': for (;; sched_yield()) pthread_mutex_lock(locks), pthread_mutex_unlock(locks);
    case 'h': for (;; usleep(300000)) pthread_mutex_lock(locks), usleep(2000), pthread_mutex_unlock(locks);
    case 'Y': while (!flag) sched_yield(); pause(); break;
    case 'Z': while (!flag) sched_yield(); pthread_mutex_lock(&locks[1]), pthread_cond_wait(&condition, &locks[1]); break;
    case 'F': flag = 1; break;
    case 'x': _exit(0);
    case 'X': sleep(3), exit(1);
    case '0' ... '7': pthread_join(followers[*step - '0'], 0);
  }
  return 0;
}

// Slashes separate the steps of the threads.
static void lock_steps(void) {
  int count = 0;
  sem_init(&jobs, 0, 0);
  for (char *steps = strtok(strdup(argument), "/"); steps; steps = strtok(0, "/")) followers[count++] = start(follow, steps);
}

static void main_steps(void) { follow(argument); }

static void join_first(void) { pthread_join(*followers, 0); }
