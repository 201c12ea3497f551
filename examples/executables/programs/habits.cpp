// Its constructors do what those of real libraries do, and note each thing that works as on Linux.
#include <arpa/inet.h>
#include <cpuid.h>
#include <sys/inotify.h>
#include <sys/prctl.h>
#include <unistd.h>
#include <x86intrin.h>

#include <atomic>
#include <chrono>
#include <clocale>
#include <cstdio>
#include <random>
#include <string>
#include <thread>

using namespace std::chrono;

static std::string failed;
static FILE *log_file;
static int sender;

#define CHECK(what, condition) failed += (condition) ? "" : what " "

static bool waits_for_a_sleeper(void (*round)()) {
  std::atomic<bool> is_done{false};
  std::thread sleeper([&] { usleep(1000), is_done = true; });
  while (!is_done) round();
  sleeper.join();
  return true;
}

static struct Habits {
  Habits() {
    for (auto start = steady_clock::now(); steady_clock::now() - start < 10ms;) {}
    for (auto start = __rdtsc(); __rdtsc() - start < 5'000'000;) {}
    CHECK("yield", waits_for_a_sleeper(std::this_thread::yield));
    CHECK("clock", waits_for_a_sleeper([] { steady_clock::now(); }));
    CHECK("rdtsc", waits_for_a_sleeper([] { __rdtsc(); }));

    char name[] = "/tmp/habits-XXXXXX";
    log_file = fdopen(mkstemp(name), "w+");
    CHECK("file", log_file && fputs("a", log_file) >= 0 && !fflush(log_file) && !unlink(name));
    CHECK("sync", log_file && !fsync(fileno(log_file)));

    prctl(PR_GET_SECUREBITS, 0, 0, 0, 0);
    close(inotify_init());
    locale_t locale = newlocale(LC_ALL_MASK, "C.UTF-8", 0);
    CHECK("locale", locale);

    sockaddr_in own{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof own;
    auto address = reinterpret_cast<sockaddr *>(&own);
    int deaf = socket(AF_INET, SOCK_STREAM, 0), dialer = socket(AF_INET, SOCK_STREAM, 0);
    CHECK("tcp", !bind(deaf, address, size) && !getsockname(deaf, address, &size) &&
                     connect(dialer, address, size) && errno == ECONNREFUSED);
    close(deaf), close(dialer);
    own.sin_port = 0, sender = socket(AF_INET, SOCK_DGRAM, 0);
    CHECK("udp", !bind(sender, address, size) && !getsockname(sender, address, &size) &&
                     !connect(sender, address, size));
  }
} habits;

extern "C" const char *failed_habits() {
  CHECK("log", log_file && fputs("b", log_file) >= 0 && !fflush(log_file) && ftell(log_file) >= 2);
  return failed.c_str();
}
extern "C" bool send_from_library() { return send(sender, "x", 1, 0) == 1; }

// A draw from the device of C++, and then the processor's features with `rdrand` and `rdseed`.
extern "C" void ask_processor(unsigned answers[3]) {
  unsigned unused;
  answers[0] = std::random_device()();
  __cpuid(1, unused, unused, answers[1], unused);
  __cpuid_count(7, 0, unused, answers[2], unused, unused);
}
