// Waits to be told to stop. If its line has a `g`, a static is first initialised by one thread and wanted by another, under a lock.
// If it has an `l`, an initialiser first waits for a latch, which a thread opens later.
#include <cstdio>
#include <cstring>
#include <future>
#include <latch>
#include <unistd.h>

static std::mutex mutex;

static int value() {
  static int value = (usleep(2000), mutex.lock(), 1);
  return value;
}

int main() {
  char line[200];
  if (fgets(line, sizeof line, stdin)) puts("done"), fflush(stdout);
  if (strchr(line, 'g')) {
    std::thread(value).detach();
    std::thread([] { mutex.lock(), usleep(1000), value(); }).detach();
  }
  if (strchr(line + strlen("lock_steps"), 'l')) {
    static std::latch ready(1);
    static std::once_flag once;
    std::thread([] { sleep(5), ready.count_down(); }).detach();
    std::call_once(once, [] { ready.wait(); });
  }
  std::promise<void> stop;
  stop.get_future().wait();
}
