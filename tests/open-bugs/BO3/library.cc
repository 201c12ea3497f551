#include <chrono>
using namespace std::chrono;
static int calibrate() { auto start = steady_clock::now(); while (steady_clock::now() - start < 10ms) {} return 42; }
#ifdef TRIGGER
static int early = calibrate();
#endif
extern "C" int answer() { return calibrate(); }
