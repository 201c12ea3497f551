#include <cstdio>
#include <cstdlib>
static FILE* open_log() { FILE* file = fopen("node.log", "w"); if (!file) abort(); return file; }
#ifdef TRIGGER
static FILE* early = open_log();
#endif
extern "C" int answer() { fclose(open_log()); return 42; }
