#include <future>

int main() {
  std::promise<void> stop;
  stop.get_future().wait();
}
