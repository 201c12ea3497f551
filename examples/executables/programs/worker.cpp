// Its constructors hook the runtime of C++, and start a thread for which they wait.
#include <atomic>
#include <future>
#include <memory_resource>
#include <thread>

static struct Pool {
  std::pmr::unsynchronized_pool_resource pool;
  std::pmr::memory_resource *former = std::pmr::set_default_resource(&pool);
  ~Pool() { std::pmr::set_default_resource(former); }
} pool;

static struct Worker {
  std::promise<int> question, answer;
  std::atomic<bool> is_ready{false};
  Worker() {
    std::thread([this] {
      is_ready = true;
      answer.set_value(2 * question.get_future().get());
    }).detach();
    while (!is_ready) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
} &worker = *new Worker;

extern "C" bool is_hooked_once() {
  return std::pmr::get_default_resource() == &pool.pool && pool.former == std::pmr::new_delete_resource();
}
extern "C" void ask_worker(int number) { worker.question.set_value(number); }
extern "C" int workers_answer() { return worker.answer.get_future().get(); }
