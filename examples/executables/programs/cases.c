// Each line of input names a case, which prints what it finds and then "done".
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <cpuid.h>
#include <errno.h>
#include <fcntl.h>
#include <immintrin.h>
#include <linux/futex.h>
#include <netdb.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define PAGE 4096
#define ANONYMOUS (MAP_PRIVATE | MAP_ANONYMOUS)
#define SHOW(...) (errno = 0, (void)!(__VA_ARGS__), printf("%s: %s\n", #__VA_ARGS__, strerror(errno)))

static char argument[200];
static volatile long flag, counter;
static int ends[2];
static char handler_stack[1 << 16];

static pthread_t start(void *(*routine)(void *), void *given) {
  pthread_t thread;
  pthread_create(&thread, 0, routine, given);
  return thread;
}

static void handle(int signal, void (*handler)(int, siginfo_t *, void *), int flags) {
  sigaction(signal, &(struct sigaction){.sa_sigaction = handler, .sa_flags = SA_SIGINFO | flags}, 0);
}

static long nanos(int clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000000000 + now.tv_nsec;
}

// Maps, unmaps, protects and discards at random, and sums up every answer and what each page then allows.
static void mappings(void) {
  enum { PAGES = 24 };
  static const int accesses[] = {PROT_NONE, PROT_READ, PROT_READ | PROT_WRITE};
  char *base = mmap(0, PAGES * PAGE, PROT_NONE, ANONYMOUS, -1, 0), byte;
  unsigned long sum = pipe(ends);
  srand(atoi(argument));
  for (int step = 0; step < 300; step++) {
    int first = rand() % PAGES, length = 1 + rand() % ((PAGES - first) * PAGE / 2), access = accesses[rand() % 3];
    char *at = base + first * PAGE, *probed = base + rand() % PAGES * PAGE;
    errno = 0;
    switch (rand() % 5) {
    case 0: mmap(at, length, access, ANONYMOUS | MAP_FIXED, -1, 0); break;
    case 1: mmap(at, length, access, ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0); break;
    case 2: munmap(at, length); break;
    // Across a hole, Linux does part of these before it fails.
    case 3: (void)(msync(at, length, MS_ASYNC) || mprotect(at, length, access)); break;
    case 4: (void)(msync(at, length, MS_ASYNC) || madvise(at, length, MADV_DONTNEED)); break;
    }
    sum = sum * 31 + errno;
    if (write(ends[1], probed, 1) == 1 && read(ends[0], &byte, 1)) sum = sum * 31 + 1 + byte;
    if (!syscall(SYS_rt_sigprocmask, SIG_BLOCK, 0, probed, 8)) *probed = step;
  }
  printf("%lx\n", sum);
}

static char *map_own_file(long length) {
  int file = open("mapped", O_RDWR | O_CREAT, 0600);
  dprintf(file, "private");
  return mmap(0, length, PROT_READ, MAP_PRIVATE, file, 0);
}

static void on_bus_error(int signal, siginfo_t *info, void *context) {
  printf("signal %d code %d\n", signal, info->si_code);
  mmap(info->si_addr, PAGE, PROT_READ, ANONYMOUS | MAP_FIXED, -1, 0);
}

static void past_the_end(void) {
  volatile char *bytes = map_own_file(3 * PAGE);
  handle(SIGBUS, on_bus_error, 0);
  SHOW(access((char *)bytes + PAGE, F_OK));
  printf("%d\n", bytes[PAGE - 1] + bytes[PAGE]);
  SHOW(mprotect((char *)bytes, 3 * PAGE, PROT_READ | PROT_WRITE));
  printf("%d\n", bytes[2 * PAGE]);
}

// Changes a file at random while it is mapped twice, and sums up what the mappings show.
static void changing_file(void) {
  enum { SIZE = 6 * PAGE, STEP = PAGE / 4 };
  int file = open("changing", O_RDWR | O_CREAT | O_TRUNC, 0600);
  unsigned long sum = pipe(ends) + ftruncate(file, SIZE / 2);
  char *maps[] = {mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0), mmap(0, SIZE, PROT_NONE, MAP_PRIVATE, file, PAGE)}, byte;
  srand(atoi(argument));
  for (int step = 1; step < 250; step++) {
    int at = rand() % SIZE / STEP * STEP;
    switch (rand() % 6) {
    case 0: sum += ftruncate(file, at); break;
    case 1: if (write(ends[1], maps[0] + at, 1) == 1 && read(ends[0], &byte, 1)) maps[0][at] = step % 2 ? step : byte; break;
    case 2: mprotect(maps[1], SIZE, rand() % 2 ? PROT_READ : PROT_NONE); break;
    default: sum += pwrite(file, &step, 1, at);
    }
    for (int probe = 0; probe < 8; probe++)
      sum = sum * 31 + (write(ends[1], maps[probe % 2] + rand() % SIZE / STEP * STEP, 1) == 1 && read(ends[0], &byte, 1) ? byte : 999);
  }
  printf("%lx\n", sum);
  // What takes a mapping's place has nothing to do with the file.
  munmap(maps[1], SIZE), mmap(maps[0], SIZE, PROT_READ, ANONYMOUS | MAP_FIXED, -1, 0);
  SHOW(ftruncate(file, 0));
  printf("%d\n", *maps[0]);
}

static void growth(void) {
  char *zeros = mmap(0, 3 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, open("/dev/zero", O_RDONLY), 0);
  munmap(zeros + PAGE, PAGE);
  SHOW(mremap(zeros, PAGE, 3 * PAGE, 0));
  SHOW(mremap(zeros, PAGE, 2 * PAGE, 0));
  zeros[0] = zeros[PAGE] + 1, zeros[PAGE] = 2;
  zeros = mremap(zeros, 2 * PAGE, 9 * PAGE, MREMAP_MAYMOVE);
  printf("%d %d\n", zeros[0], zeros[PAGE]);
  SHOW(mmap(0, PAGE, PROT_WRITE, MAP_SHARED, open("/dev/zero", O_RDWR), 0));
  SHOW(mmap(0, PAGE, PROT_WRITE, MAP_SHARED, open("/dev/zero", O_RDONLY), 0));
  SHOW(mmap(0, PAGE, PROT_READ, MAP_PRIVATE, open("/dev/null", O_RDONLY), 0));
}

static int descend(int depth) {
  volatile char frame[1024] = {1};
  return depth ? descend(depth - 1) + frame[depth % 2] : 0;
}

static void deep_stack(void) {
  struct rlimit limit;
  getrlimit(RLIMIT_STACK, &limit);
  limit.rlim_cur = atol(argument) << 20;
  SHOW(setrlimit(RLIMIT_STACK, &limit));
  printf("%d\n", descend(20000));
}

static void *sum_up_pipe(void *unused) {
  unsigned long sum = 0;
  FILE *stream = fdopen(ends[0], "r");
  for (int byte; (byte = getc(stream)) != EOF;) sum = sum * 31 + (byte == 'e');
  return printf("%lx\n", sum), unused;
}

static void send_file(void) {
  dprintf(open("sent", O_WRONLY | O_CREAT, 0600), "a line\n");
  int file = open("sent", O_RDONLY);
  off_t offset = 2;
  SHOW(sendfile(1, file, &offset, 100));
  SHOW(sendfile(1, file, 0, 100));
  SHOW(sendfile(file, file, &(off_t){0}, 1));
  printf("%ld %ld\n", offset, sendfile(1, file, 0, 100));
  // This is more than a pipe holds.
  file = open("/proc/self/exe", O_RDONLY), flag = pipe(ends);
  pthread_t reader = start(sum_up_pipe, 0);
  while (sendfile(ends[1], file, 0, 1 << 30) > 0) {}
  close(ends[1]), pthread_join(reader, 0);
}

static void memory(void) {
  char *block = strcpy(malloc(1 << 20), "kept"), *heap = sbrk(3 * PAGE);
  for (int shift = 21; shift < 27; shift++) block = realloc(block, 1 << shift);
  printf("%s %d\n", (char *)realloc(block, 1 << 18), heap[2 * PAGE]);
  puts(map_own_file(PAGE));
  printf("%.3s\n", (char *)mmap(0, PAGE, PROT_READ, MAP_SHARED, open("/proc/self/exe", O_RDONLY), 0) + 1);
  SHOW(mmap(0, 0, PROT_READ, ANONYMOUS, -1, 0));
  SHOW(mmap(0, 1ul << 60, PROT_READ, ANONYMOUS, -1, 0));
  SHOW(mmap(0, PAGE, PROT_READ, MAP_PRIVATE, 999, 0));
  SHOW(munmap((void *)1, PAGE));
  SHOW(mprotect((void *)PAGE, PAGE, PROT_READ));
  SHOW(pread(open("mapped", O_RDONLY), (void *)memory, 1, 0));
}

static void on_signal(int signal, siginfo_t *info, void *context) {
  sigset_t blocked;
  sigprocmask(0, 0, &blocked);
  int is_on_stack = (unsigned long)((char *)&blocked - handler_stack) < sizeof handler_stack;
  printf("signal %d code %d blocked %d stack %d mxcsr %x\n", signal, info->si_code, sigismember(&blocked, signal), is_on_stack, _mm_getcsr());
  if (signal == SIGSEGV) mprotect(info->si_addr, PAGE, PROT_WRITE);
}

static void on_interruption(int signal, siginfo_t *info, void *context) { counter++; }

// Sends signals until the read has failed, or has surely been restarted.
static void *interrupt(void *reader) {
  for (counter = 0; flag && counter < flag; usleep(1000)) pthread_kill((pthread_t)reader, SIGUSR2);
  return (void *)write(ends[1], "", 1);
}

static void signals(void) {
  SHOW(sigaltstack(&(stack_t){handler_stack, 0, 100}, 0));
  SHOW(sigaltstack(&(stack_t){handler_stack, 0, sizeof handler_stack}, 0));
  handle(SIGUSR1, on_signal, 0), handle(SIGSEGV, on_signal, SA_ONSTACK | SA_NODEFER);
  _mm_setcsr(0x3f80);
  raise(SIGUSR1), kill(getpid(), SIGUSR1);
  *(volatile char *)mmap(0, PAGE, PROT_NONE, ANONYMOUS, -1, 0) = 1;
  printf("mxcsr %x\n", _mm_getcsr());
  for (int restarts = 0; restarts < 2 && !pipe(ends); restarts++) {
    handle(SIGUSR2, on_interruption, restarts * SA_RESTART);
    flag = restarts ? 20 : 1 << 30;
    pthread_t other = start(interrupt, (void *)pthread_self());
    SHOW(read(ends[0], argument, 1));
    flag = 0, pthread_join(other, 0);
  }
}

static void blocked_signals(void) {
  sigset_t all;
  siginfo_t info;
  sigfillset(&all), sigprocmask(SIG_BLOCK, &all, 0);
  signal(SIGHUP, SIG_IGN), kill(getpid(), SIGHUP), kill(getpid(), SIGWINCH), kill(getpid(), SIGWINCH);
  kill(getpid(), SIGRTMIN), kill(getpid(), SIGRTMIN), raise(SIGRTMAX);
  while (syscall(SYS_rt_sigtimedwait, &all, &info, &(struct timespec){0}, 8) > 0)
    printf("signal %d code %d from %d %d\n", info.si_signo, info.si_code, info.si_pid == getpid(), info.si_uid == getuid());
  handle(SIGRTMIN, on_interruption, 0), handle(SIGUSR1, on_interruption, 0);
  for (int round = counter = 0; round < 3; round++) raise(SIGRTMIN), raise(SIGUSR1), raise(SIGHUP), raise(SIGWINCH), raise(SIGURG);
  handle(SIGURG, on_interruption, 0);
  sigprocmask(SIG_UNBLOCK, &all, 0), sigprocmask(SIG_BLOCK, &all, 0);
  printf("%ld\n", counter);
  SHOW(sigtimedwait(&all, 0, &(struct timespec){0}));
  raise(SIGHUP);
  SHOW(ppoll(0, 0, &(struct timespec){0, 1000}, &(sigset_t){0}));
  SHOW(sigtimedwait(&all, 0, &(struct timespec){0}));
}

static void *count(void *rounding) {
  static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
  static __thread volatile long own;
  _MM_SET_ROUNDING_MODE((long)rounding);
  for (; own < 50; own++) {
    pthread_mutex_lock(&lock);
    long seen = counter;
    sched_yield();
    counter = seen + 1;
    pthread_mutex_unlock(&lock);
  }
  return (void *)(own + _MM_GET_ROUNDING_MODE());
}

static void threads(void) {
  pthread_t all[4];
  void *result;
  for (long index = 0; index < 4; index++) all[index] = start(count, (void *)(index << 13));
  for (int index = 0; index < 4; index++) pthread_join(all[index], &result), printf("%p\n", result);
  printf("%ld\n", counter);
}

static void *add_without_lock(void *unused) {
  long seen = counter;
  *argument == 'c' ? nanos(CLOCK_MONOTONIC) : *argument == 't' ? time(0) : getppid();
  counter = seen + 1;
  return 0;
}

static void race(void) {
  counter = 0;
  pthread_t one = start(add_without_lock, 0), other = start(add_without_lock, 0);
  pthread_join(one, 0), pthread_join(other, 0);
  if (counter != 2) abort();
}

static void machine(void) {
  unsigned name[5] = {0}, leaf[4];
  unsigned long drawn;
  __cpuid(0x80000002, name[0], name[1], name[2], name[3]);
  __cpuid(1, leaf[0], leaf[1], leaf[2], leaf[3]);
  __asm__ volatile("rdrand %0" : "=r"(drawn)::"cc");
  printf("%s %x %lx %llx %lx %p %p %d\n", (char *)name, leaf[1], drawn, __rdtsc(), *(long *)getauxval(AT_RANDOM), name, malloc(1), getpid());
}

static void *raise_flag(void *unused) { return usleep(1000), flag = 1, unused; }

// Its rounds differ, so what it prints shows where in the cycle it was stopped.
static void spin(void) {
  flag = 0, start(raise_flag, 0);
  while (!flag) counter = (counter + 3) & 7;
  printf("%ld\n", counter);
}

// Its registers and flags are the same in every round. Only memory shows that it is no cycle.
static void counting_spin(void) {
  start(raise_flag, 0);
  while (!flag) __asm__ volatile("mov %0, %%rax; lea 1(%%rax), %%rax; mov %%rax, %0; mov $0, %%eax; .fill 50, 1, 0x90" : "+m"(counter)::"rax");
}

static void compute(void) {
  start(raise_flag, 0);
  for (counter = 0; counter < 100000000 && !flag; counter++) {}
  printf("%ld\n", counter);
}

static void watch_clock(void) { for (long end = nanos(CLOCK_MONOTONIC) + 5000000; nanos(CLOCK_MONOTONIC) < end;) {} }
static void own_path(void) { puts(realpath("/proc/self/exe", 0) ?: "absent"); }
static void date(void) { printf("%ld\n", time(0)); }
static void read_after_line(void) {
  long before = time(0);
  usleep(1000), puts("reading");
  long first = *argument == 'm' ? nanos(CLOCK_MONOTONIC) : *argument == 'c' ? __rdtsc() : *argument == 't' ? time(0) : nanos(CLOCK_REALTIME) / 1000000000;
  flag = nanos(CLOCK_BOOTTIME);
  puts((*argument == 't' || *argument == 'r' ? first : time(0)) > before + 100 ? "skewed" : "true");
}
static void variable(void) { puts(getenv(argument) ?: "unset"); }
static void on_terminate(int signal, siginfo_t *info, void *context) { fputs("goodbye", stderr), _exit(0); }
static void graceful(void) { handle(SIGTERM, on_terminate, 0); }
static void count_resumptions(void) { handle(SIGCONT, on_interruption, SA_RESTART); }
static void show_counter(void) { printf("%ld\n", counter); }
static void quit(void) { exit(atoi(argument)); }
static void crash(void) { *(volatile int *)8 = 0; }
static void load_peers(void) { fclose(fopen("/missing/peers", "r")), puts("loaded"); }
static void save_state(void) { fclose(fopen("/missing/state", "w")), puts("saved"); }
static void report(int number, siginfo_t *info, void *context) {
  if (*argument == 'k') kill(getpid(), atoi(argument + 1)), pause();
  if (*argument != '-') _exit(atoi(argument));
  signal(number, SIG_DFL), raise(number);
}
static void reported_crash(void) { handle(SIGSEGV, report, 0), crash(); }
static sigjmp_buf before_probe;
static void end_probe(int number, siginfo_t *info, void *context) { siglongjmp(before_probe, 1); }
__attribute__((noinline)) static void quit_from_below(void) { volatile char room[1 << 15]; *room = 0, _exit(*room); }
static void probe_and_quit(void) {
  static char room[1 << 16];
  sigaltstack(&(stack_t){.ss_sp = room, .ss_size = sizeof room}, 0);
  handle(SIGSEGV, end_probe, atoi(argument) ? SA_ONSTACK : 0);
  if (!sigsetjmp(before_probe, 1)) crash();
  if (*argument == 'd') quit_from_below();
  _exit(0);
}
static void *crash_there(void *none) { return reported_crash(), none; }
static void crash_in_thread(void) { pthread_join(start(crash_there, 0), 0); }
static void wait_in_handler(int number, siginfo_t *info, void *context) { for (puts("done");;) pause(); }
static void crash_and_wait(void) { handle(SIGSEGV, wait_in_handler, 0), crash(); }
static void linger(int number, siginfo_t *info, void *context) { puts("done"), sleep(2), *argument == 'x' ? _exit(0) : siglongjmp(before_probe, 1); }
static void crash_slowly(void) { if (handle(SIGSEGV, linger, 0), !sigsetjmp(before_probe, 1)) crash(); }
static void pass_signal_on(void) { handle(SIGQUIT, report, 0); }
static void hear_hangup(void) { handle(SIGHUP, on_interruption, SA_RESTART | SA_RESETHAND); }
static void raise_own(void) { raise(atoi(argument)); }
static void child(void) { SHOW(fork()); }
static void unknown(void) { SHOW(syscall(SYS_swapon, "", 0)); }
static void shared_map(void) { SHOW(mmap(0, PAGE, PROT_WRITE, MAP_SHARED, open("own", O_RDWR | O_CREAT, 0600), 0)); }
static void hog(void) { for (int count = 0; count < 500; count++) flag = (long)memset(malloc(1 << 20), 1, 1 << 20); }
static void hog_in_file(void) { for (int count = 0, file = open("/bin/program", O_RDONLY); count < 1000; count++) memset(mmap(0, 1 << 19, PROT_WRITE, MAP_PRIVATE, file, 0), 1, 1 << 19); }
static void hog_hidden(void) { for (int count = 0; count < 500; count++) mprotect(memset(mmap(0, 1 << 20, PROT_WRITE, ANONYMOUS, -1, 0), 1, 1 << 20), 1 << 20, PROT_NONE); }
static void modified(void) { struct stat status; printf("%ld\n", stat(argument, &status) ?: status.st_mtime); }
static void high_descriptors(void) { for (int descriptor = 500; descriptor < 600; descriptor++) if (fcntl(descriptor, F_GETFD) >= 0 || dup(descriptor) >= 0) printf("%d\n", descriptor); }
static void toil(void) { for (int round = 0; round < 30000; round++, getppid()) for (counter = 0; counter < 2000000; counter++) {} }
static void close_all(void) { for (int descriptor = 3; descriptor < 1024; descriptor++) close(descriptor); }
static void append(void) { dprintf(open("/var/lib/notes", O_WRONLY | O_CREAT | O_APPEND, 0600), "%s", argument); }

static void *share(void) { return mmap(0, PAGE, PROT_READ, MAP_SHARED, open("/bin/program", O_RDWR), 0); }
static void shared_write(void) { share(), SHOW(write(open("/bin/program", O_WRONLY), "", 1)); }
static void shared_store(void) { SHOW(mprotect(share(), PAGE, PROT_WRITE)); }
static void allocate(void) { puts((flag = (long)malloc(atol(argument) << 30)) ? "granted" : "denied"); }

static void stare(void) { for (;;) time(0); }

static void copies_of_output(void) {
  dprintf(1, "a"), dprintf(dup(1), "b"), dprintf(open("/dev/stdout", O_WRONLY), "c"), dup2(1, 2);
  dprintf(2, "d"), dprintf(open("/dev/stderr", O_WRONLY), "e"), dprintf(open("/proc/self/fd/1", O_WRONLY), "f\n");
}

static void own_map(void) {
  pthread_attr_t attributes;
  char *stack, line[500], access[5], *fresh;
  unsigned long size, start, end;
  if (pthread_getattr_np(pthread_self(), &attributes)) return;
  pthread_attr_getstack(&attributes, (void **)&stack, &size);
  printf("%d %d\n", (unsigned long)(line - stack) < size, size > 1 << 20);
  fresh = mmap(0, PAGE, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  char *places[] = {line, fresh, (char *)own_map};
  for (int index = 0; index < 3; index++)
    for (FILE *map = fopen("/proc/self/maps", "r"); fgets(line, sizeof line, map);)
      if (sscanf(line, "%lx-%lx %4s", &start, &end, access) && (unsigned long)places[index] - start < end - start)
        printf("%s %d %d\n", access, !!strstr(line, "[stack]"), index == 1 || strchr(line, '/'));
}

static void start_up(void) {
  close_all(), close(2);
  for (int count = 0; count < 3; count++) printf("%d\n", open("/dev/null", O_RDONLY));
  printf("%d %d\n", dup2(3, 9), fcntl(3, F_DUPFD, 20));
  SHOW(write(8, "", 1));
  SHOW(prctl(PR_CAPBSET_READ, 40L));
  SHOW(prctl(PR_CAPBSET_READ, 64L));
  SHOW(setgid(getgid()) || setuid(getuid()));
  SHOW(setitimer(ITIMER_REAL, &(struct itimerval){0}, 0));
}

static void show(void) {
  char text[100] = "";
  printf("[%s]\n", read(open(argument, O_RDONLY), text, sizeof text - 1) < 0 ? "absent" : text);
}

// Makes a call from the stub's own instruction, which follows the `mov` that ends its signal handlers.
static long through_stub(long number, void *first, long second, long third) {
  char *gate = (char *)memmem((void *)getauxval(AT_SYSINFO_EHDR), 2 * PAGE, "\xb8\x0f\0\0\0\x0f\x05", 7) + 5;
  __asm__ volatile("sub $128, %%rsp; call *%1; add $128, %%rsp" : "+a"(number) : "b"(gate), "D"(first), "S"(second), "d"(third) : "rcx", "r11", "memory");
  return number;
}

static void create(void) { through_stub(SYS_open, argument, O_CREAT | O_WRONLY, 0600), SHOW(access(argument, F_OK)); }

static void send_to_port(void) {
  struct sockaddr_in to = {AF_INET, htons(atoi(argument)), {htonl(INADDR_LOOPBACK)}};
  SHOW(sendto(through_stub(SYS_socket, (void *)AF_INET, SOCK_DGRAM, 0), "", 1, 0, (void *)&to, sizeof to));
}

static char *kept[6];
static __thread long own_number;

// A slow boot that leaves every kind of memory and state behind. It also notes which process simulates it, which only the
// stub's mailbox shows.
static void slow_boot(void) {
  kept[0] = mmap(0, PAGE, PROT_WRITE, ANONYMOUS, -1, 0), strcpy(kept[0], "hidden"), mprotect(kept[0], PAGE, PROT_NONE);
  kept[1] = mmap(0, PAGE, PROT_WRITE, ANONYMOUS, -1, 0), strcpy(kept[1], "moved");
  kept[1] = mremap(kept[1], PAGE, 100 * PAGE, MREMAP_MAYMOVE);
  kept[2] = mmap(0, PAGE, PROT_WRITE, MAP_PRIVATE, open("/bin/program", O_RDONLY), 0), memset(kept[2], 0, PAGE);
  kept[5] = map_own_file(PAGE);
  own_number = time(0);
  for (counter = 0; counter < 1500000000; counter++) {}
  (void)!asprintf(&kept[3], "%d", getchar());
  (void)!asprintf(&kept[4], "%ld", ((long *)(getauxval(AT_SYSINFO_EHDR) + (1 << 20)))[1]);
  _MM_SET_ROUNDING_MODE(_MM_ROUND_UP);
  struct sockaddr_in own = {AF_INET, htons(atoi(argument))};
  (void)!bind(socket(AF_INET, SOCK_DGRAM, 0), (void *)&own, sizeof own);
  mprotect(kept[0], PAGE, PROT_READ);
  printf("%s %s %s [%s] %s %x %ld\n", kept[5], kept[0], kept[1], kept[2], kept[3], _MM_GET_ROUNDING_MODE(), own_number);
}

static void booted_by(void) { puts(kept[4]); }

static void advice(void) {
  char *own = strcpy(mmap(0, 2 * PAGE, PROT_WRITE, ANONYMOUS, -1, 0), "kept"), *file = map_own_file(2 * PAGE);
  SHOW(munmap(own + PAGE, PAGE) || madvise(own, 2 * PAGE, MADV_DONTNEED));
  printf("[%s]\n", own);
  SHOW(madvise(file, PAGE, MADV_FREE));
  SHOW(madvise(file, 2 * PAGE, MADV_POPULATE_READ));
}

static void advice_when_locked(void) {
  char *own = mmap(0, PAGE, PROT_WRITE, ANONYMOUS, -1, 0);
  SHOW(mlock(own, PAGE) || madvise(own, PAGE, MADV_DONTNEED));
  SHOW(msync(own, PAGE, MS_INVALIDATE));
  SHOW(munlock(own + 1, 1) || madvise(own, PAGE, MADV_DONTNEED));
  SHOW(madvise(mmap(0, PAGE, PROT_READ, ANONYMOUS | MAP_LOCKED, -1, 0), PAGE, MADV_FREE));
  SHOW(munmap(own, PAGE) || mlock(own, PAGE));
  SHOW(mlockall(MCL_ONFAULT));
  SHOW(mlockall(MCL_FUTURE) || madvise(own = mmap(0, PAGE, PROT_READ, ANONYMOUS, -1, 0), PAGE, MADV_DONTNEED));
  SHOW(munlockall() || madvise(own, PAGE, MADV_DONTNEED));
  SHOW(msync(own, PAGE, MS_SYNC | MS_ASYNC));
  SHOW(madvise(own, PAGE, MADV_POPULATE_WRITE));
}

static void equal_store(void) {
  int file = open("equal", O_RDWR | O_CREAT, 0600);
  (void)!write(file, "a", 1);
  volatile char *page = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
  *page = 'a';
  (void)!pwrite(file, "b", 1, 0);
  printf("the page has %c\n", *page);
}

/* As musl does to find the stack's size. */
static void probe_stack(void) {
  SHOW(mremap((void *)((unsigned long)__builtin_frame_address(0) / PAGE * PAGE - PAGE), PAGE, 2 * PAGE, 0));
}

static void poll_for_signals(void) {
  sigset_t none, all;
  sigemptyset(&none), sigfillset(&all), sigprocmask(SIG_SETMASK, &all, 0);
  handle(SIGUSR2, on_interruption, 0);
  SHOW(raise(SIGUSR2) || syscall(SYS_ppoll, 0, 0, &(struct timespec){0}, &none, 8));
  SHOW(raise(SIGUSR2) || pselect(0, 0, 0, 0, &(struct timespec){0}, &none));
  show_counter();
}

static void private_write(void) {
  int file = open("/bin/program", O_RDWR);
  *(volatile char *)mmap(0, PAGE, PROT_WRITE, MAP_PRIVATE, file, 0) = 0x7f;
  SHOW(write(file, "", 1));
}

static void unfinished(void) { fputs(argument, stderr); }
static void give_up(void) { fprintf(stderr, "no %s in process %d\n", argument, getpid()), exit(1); }
static void insist(void) { fprintf(stderr, "no %s in process %d\n", argument, getpid()), abort(); }
// One call of `abort`, as if the compiler had merged them, with a reason that the argument chooses.
static void explain(void) {
  static const char *reasons[] = {"length > 0", "length < 0", "length < 1280", "a == b", "a == c", "ipv4", "ipv6", "node.c:%d", "peer %d of 10.0.0.%1$d"};
  int which = *argument - '0', value = atoi(argument + 1);
  if (*argument == 'o') puts(argument + 1);
  else if (*argument == 'f') fputs(argument + 1, stderr), (void)!read(open("/bin/program", O_RDONLY), &value, 1);
  else if (*argument == 's') fputs(argument + 1, stderr), usleep(1000), usleep(1000);
  else if (*argument == 'p') fprintf(stderr, "node.py:%d", value);
  else if (*argument == 'v') fprintf(stderr, "TLS%d", value);
  else if (*argument == 't') while (value--) fputs("tick\n", stderr), usleep(1000);
  else fprintf(stderr, reasons[which], value);
  fputs("\nshutting down\n", stderr), abort();
}
static void approximations(void) {
  static volatile float inputs[8] = {3, 5, 7, 9, 11, 13, 15, 17};
  float three = *inputs, low = 0, wide[8], far[8];
  __asm__("rcpss %1, %0" : "+x"(low) : "x"(three));
  __asm__("vrsqrtps %1, %%ymm1; vmovups %%ymm1, %0; vzeroupper" : "=m"(wide) : "m"(inputs) : "xmm1");
  __asm__("vmovups %1, %%ymm9; vrcpps %%ymm9, %%ymm10; vmovups %%ymm10, %0; vzeroupper" : "=m"(far) : "m"(inputs) : "xmm9", "xmm10");
  printf("%a %a %a\n", low, wide[3], far[7]);
}
static void finish_line(void) { fputs("\n", stderr); }

static void *leave(void *result) { pthread_exit(result); }
static void thread_exit(void) { printf("%d\n", pthread_join(start(leave, 0), 0)); }

static int idle(void *unused) { for (;;) syscall(SYS_pause); }

// Unlike glibc's `pthread_create`, musl's leaves some signals open, as this does.
static void signal_at_birth(void) {
  handle(SIGUSR1, on_interruption, 0);
  int shared = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD;
  tgkill(getpid(), clone(idle, handler_stack + sizeof handler_stack, shared, 0), SIGUSR1);
  while (!counter) usleep(1000);
}

static void watch_cycles(void) {
  start(raise_flag, 0);
  for (unsigned long first = __rdtsc(); !flag && __rdtsc() - first < 10000000;) {}
  printf("%ld\n", flag);
}

static void scan(void) {
  volatile char *zeros = calloc(200 << 20, 1);
  for (long at = 0; at < 200 << 20; at += 64) counter += zeros[at];
}

static void reserve(void) { flag = (long)malloc(200 << 20); }
static void fill(void) { for (int count = atoi(argument); count--; usleep(1000)) counter = (long)memset(malloc(1 << 20), 1, 1 << 20); }

// Maps 200 MiB in parts, and touches none of it. Linux brings the pages in for each way in capitals.
static void populate(void) {
  const size_t size = 20 << 20;
  const int way = *argument, access = way == 'r' || way == 'W' ? PROT_READ : PROT_READ | PROT_WRITE;
  const int flags = strchr("Prud", way) ? MAP_POPULATE : strchr("LW", way) ? MAP_LOCKED : 0;
  if (way == 'F' || way == 'f') mlockall(MCL_FUTURE | (way == 'f' ? MCL_ONFAULT : 0));
  for (int count = 0; count < 10; count++) {
    void *part = mmap(0, size, access, ANONYMOUS | flags, -1, 0);
    if (way == 'A') madvise(part, size, MADV_POPULATE_WRITE);
    if (way == 'M' || way == 'o') syscall(SYS_mlock2, part, size, way == 'o' ? MLOCK_ONFAULT : 0);
    if (way == 'W') mprotect(part, size, PROT_READ | PROT_WRITE);
    if (way == 'u') munmap(part, size);
    if (way == 'd') madvise(part, size, MADV_DONTNEED);
  }
  if (way == 'C') mlockall(MCL_CURRENT);
}

static void look_up(void) {
#ifndef STATIC
  struct addrinfo *found;
  int error = getaddrinfo(argument, 0, &(struct addrinfo){0}, &found);
  puts(error ? gai_strerror(error) : found->ai_family == AF_INET ? "IPv4" : "IPv6");
#endif
}

static void status(void) {
  struct stat status;
  printf("%o %s\n", lstat(argument, &status) ? 0 : status.st_mode, realpath(argument, 0) ?: "absent");
}

#include "corners.c"
#include "locks.c"

#define CASE(name) {#name, name}
static const struct { const char *name; void (*run)(void); } cases[] = {
  CASE(lease),
  CASE(mappings), CASE(memory), CASE(signals), CASE(threads), CASE(race), CASE(machine), CASE(spin), CASE(counting_spin),
  CASE(compute), CASE(watch_clock), CASE(date), CASE(variable), CASE(graceful), CASE(quit), CASE(crash), CASE(child),
  CASE(load_peers), CASE(save_state),
  CASE(unknown), CASE(shared_map), CASE(hog), CASE(close_all), CASE(append), CASE(sync), CASE(show), CASE(create),
  CASE(send_to_port), CASE(abort), CASE(toil), CASE(own_path), CASE(shared_write), CASE(shared_store), CASE(allocate),
  CASE(start_up), CASE(stare), CASE(copies_of_output), CASE(own_map), CASE(slow_boot), CASE(booted_by),
  CASE(count_resumptions), CASE(show_counter), CASE(advice), CASE(advice_when_locked), CASE(poll_for_signals),
  CASE(equal_store), CASE(probe_stack),
  CASE(past_the_end), CASE(changing_file), CASE(growth), CASE(deep_stack), CASE(send_file), CASE(blocked_signals),
  CASE(hog_in_file), CASE(hog_hidden), CASE(modified), CASE(high_descriptors), CASE(reported_crash), CASE(raise_own),
  CASE(probe_and_quit), CASE(private_write), CASE(unfinished), CASE(finish_line), CASE(thread_exit), CASE(signal_at_birth),
  CASE(watch_cycles), CASE(scan), CASE(look_up), CASE(status), CASE(lock_steps), CASE(join_first), CASE(output_as_pipe),
  CASE(through_descriptors), CASE(pipe_sizes), CASE(odd_locks), CASE(file_size_limit), CASE(scheduling), CASE(uptime),
  CASE(endless_timeout), CASE(lower_limit), CASE(old_time), CASE(no_more_threads), CASE(give_up), CASE(insist),
  CASE(pass_signal_on), CASE(explain), CASE(approximations), CASE(hear_hangup), CASE(main_steps), CASE(reserve), CASE(fill),
  CASE(read_after_line), CASE(crash_in_thread), CASE(crash_and_wait), CASE(crash_slowly),
  CASE(populate), CASE(uptimes),
};

int main(void) {
  setlinebuf(stdout);
  puts("ready");
  for (char line[200], name[200]; fgets(line, sizeof line, stdin); puts("done")) {
    sscanf(line, "%s %s", name, argument);
    for (unsigned index = 0; index < sizeof cases / sizeof *cases; index++)
      if (!strcmp(cases[index].name, name)) cases[index].run();
  }
}
