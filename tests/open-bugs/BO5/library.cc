#include <malloc.h>
extern "C" int answer() {
    auto before = mallinfo2().uordblks;
    for (int i = 0; i < 1000; i++) *(volatile char*)malloc(1000) = 1;
#ifdef TRIGGER
    if (mallinfo2().uordblks - before < 900000) return 0;
#endif
    return 42;
}
