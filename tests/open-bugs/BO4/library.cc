#include <sys/prctl.h>
#ifdef TRIGGER
static int has_secure_bits = prctl(PR_GET_SECUREBITS, 0, 0, 0, 0) >= 0;
#endif
extern "C" int answer() { return 42; }
