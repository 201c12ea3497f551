#include <memory_resource>

struct Runtime {
  std::pmr::unsynchronized_pool_resource pool;
  std::pmr::memory_resource *former = std::pmr::set_default_resource(&pool);
  ~Runtime() { std::pmr::set_default_resource(former); }
};

static void set_up() { static Runtime runtime; }
#ifdef EAGER
static int loaded = (set_up(), 0);
#endif

extern "C" int answer() { set_up(); return 42; }
