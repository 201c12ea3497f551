// The cases of rare calls and arguments. `cases.c` includes them.

static void output_as_pipe(void) {
  printf("%d\n", poll(&(struct pollfd){1, POLLIN}, 1, 0));
  struct iovec line = {"a\n", 2};
  SHOW(pwritev2(1, &line, 1, -1, 0));
  SHOW(pwritev2(1, &line, 1, 0, 0));
  SHOW(pipe(ends) || write(ends[1], "c", 1) != 1 || preadv2(ends[0], &(struct iovec){argument, 9}, 1, -1, 0));
  SHOW(pwritev2(open("own", O_RDWR | O_CREAT, 0600), &(struct iovec){"d", 1}, 1, 0, 1 << 20));
}

static void through_descriptors(void) {
  char path[40], target[PAGE] = "";
  struct stat status;
  int file = open("plain", O_RDWR | O_CREAT, 0644);
  // A call that succeeds may leave any `errno`.
  SHOW(fchmodat(AT_FDCWD, "plain", 0600, AT_SYMLINK_NOFOLLOW) ?: (errno = 0));
  SHOW(symlink("plain", "link") || fchmodat(AT_FDCWD, "link", 0644, AT_SYMLINK_NOFOLLOW));
  sprintf(path, "/proc/self/fd/%d", file);
  SHOW(readlink(path, target, sizeof target));
  puts(basename(target));
  SHOW(unlink("plain") || stat(path, &status));
  printf("%o\n", status.st_mode);
  SHOW(close(file) || stat(path, &status));
  sprintf(path, "/dev/fd/%d/link", open(".", O_RDONLY));
  SHOW(unlink(path));
}

static void pipe_sizes(void) {
  static char bytes[1 << 21];
  SHOW(pipe2(ends, O_NONBLOCK));
  for (int *size = (int[]){0, 5000, 1 << 20, -1}; *size >= 0; size++) {
    printf("%d\n", fcntl(ends[0], F_SETPIPE_SZ, *size));
    printf("%d %ld\n", fcntl(ends[1], F_GETPIPE_SZ), write(ends[1], bytes, sizeof bytes));
    printf("%d\n", poll(&(struct pollfd){ends[1], POLLOUT}, 1, 0));
  }
  SHOW(fcntl(ends[1], F_SETPIPE_SZ, PAGE));
  SHOW(fcntl(ends[1], F_SETPIPE_SZ, -1));
  SHOW(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) || fcntl(ends[0], F_GETPIPE_SZ));
}

static void odd_locks(void) {
  char *own = mmap(0, 2 * PAGE, PROT_WRITE, ANONYMOUS, -1, 0), *closed = mmap(0, PAGE, PROT_NONE, ANONYMOUS, -1, 0);
  SHOW(mlock(closed, PAGE));
  SHOW(madvise(closed, PAGE, MADV_DONTNEED));
  SHOW(mlock2(closed, PAGE, MLOCK_ONFAULT));
  SHOW(syscall(SYS_mlock, own, -1L));
  SHOW(syscall(SYS_mlock, own, -1L * PAGE));
  SHOW(mlock(strcpy(own, "kept"), PAGE) || mremap(own, 2 * PAGE, 3 * PAGE, MREMAP_MAYMOVE));
  SHOW(madvise(own, PAGE, 24 /* MADV_DONTNEED_LOCKED */));
  printf("[%s]\n", own);
}

static void file_size_limit(void) {
  int file = open("bounded", O_RDWR | O_CREAT, 0600);
  handle(SIGXFSZ, on_interruption, 0);
  SHOW(setrlimit(RLIMIT_FSIZE, &(struct rlimit){3, 3}));
  printf("%ld\n", write(file, "abcde", 5));
  SHOW(write(file, "de", 2));
  SHOW(ftruncate(file, 4));
  SHOW(ftruncate(file, 2));
  printf("%ld\n", counter);
}

static void *show_scheduling(void *unused) {
  cpu_set_t set;
  sched_getaffinity(0, sizeof set, &set);
  return printf("%d %d %d\n", getpriority(PRIO_PROCESS, 0), CPU_COUNT(&set), CPU_ISSET(sched_getcpu(), &set)), unused;
}

static void scheduling(void) {
  cpu_set_t set = {0};
  int own = sched_getcpu();
  CPU_SET(own, &set);
  SHOW(setpriority(PRIO_PROCESS, 0, 50) || sched_setaffinity(0, sizeof set, &set));
  SHOW(getpriority(7, 0));
  show_scheduling(0), pthread_join(start(show_scheduling, 0), 0);
}

static void uptime(void) {
  double readings[3];
  int file = open("/proc/uptime", O_RDONLY);
  for (int index = 0; index < 3; index++, usleep(30000))
    readings[index] = pread(index < 2 ? file : open("/proc/uptime", O_RDONLY), argument, 99, 0) > 0 ? atof(argument) : 0;
  printf("%d %d\n", readings[0] < readings[1], readings[1] < readings[2]);
}

// The whole seconds of the uptime, from each thing that shows it.
static void uptimes(void) {
  struct sysinfo info;
  double from_file = 0;
  FILE *file = fopen("/proc/uptime", "r");
  if (sysinfo(&info) || fscanf(file, "%lf", &from_file) != 1 || fclose(file)) abort();
  long second = 1000000000;
  printf("%ld %ld %ld %ld %ld\n", nanos(CLOCK_MONOTONIC) / second, nanos(CLOCK_MONOTONIC_COARSE) / second,
         nanos(CLOCK_BOOTTIME) / second, info.uptime, (long)from_file);
}

static void lease(void) {
  struct timespec start, end;
  clock_gettime(CLOCK_MONOTONIC, &start);
  puts("leased");
  clock_gettime(CLOCK_MONOTONIC, &end);
  puts(end.tv_sec > start.tv_sec + 1 ? "expired" : "held");
}

static void endless_timeout(void) {
  struct timeval time = {1L << 62};
  int own = socket(AF_UNIX, SOCK_DGRAM, 0);
  SHOW(setsockopt(own, SOL_SOCKET, SO_RCVTIMEO, &time, sizeof time) || getsockopt(own, SOL_SOCKET, SO_RCVTIMEO, &time, &(socklen_t){sizeof time}));
  printf("%ld\n", time.tv_sec);
}

static void lower_limit(void) { SHOW(setrlimit(atoi(argument), &(struct rlimit){1 << 20, 1 << 20})); }
static void old_time(void) { SHOW(utimensat(AT_FDCWD, ".", (struct timespec[]){{-5}, {-5}}, 0)); }
static void no_more_threads(void) {
  setrlimit(RLIMIT_NPROC, &(struct rlimit){1, 1});
  puts(strerror(pthread_create(&(pthread_t){0}, 0, raise_flag, 0)));
}
