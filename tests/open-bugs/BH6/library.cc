#include <future>
#include <thread>

struct Runtime {
  std::promise<void> stop;
  std::thread worker{[stopped = stop.get_future()] { stopped.wait(); }};
  ~Runtime() { stop.set_value(); worker.join(); }
};

static void set_up() { static Runtime runtime; }
#ifdef EAGER
static int loaded = (set_up(), 0);
#endif

extern "C" int answer() { set_up(); return 42; }
