// Waits to be told to stop. If its line has a `g`, a static is first initialised by one thread and wanted by another, under a lock.
#include <cstdio>
#include <cstring>
#include <future>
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
  std::promise<void> stop;
  stop.get_future().wait();
}
