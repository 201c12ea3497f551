#include <latch>
#include <mutex>
#include <string>
#include <thread>
#include <unistd.h>

std::latch ready(1);
std::once_flag once;

int main(int, char **argv) {
  std::thread([] { sleep(5), ready.count_down(); }).detach();
  if (std::string(argv[1]) == "once") std::call_once(once, [] { ready.wait(); });
  else ready.wait();
  for (;;) sleep(1);
}
