// Its constructor needs what only a node can have. It also allocates in each way that a library can.
#define _GNU_SOURCE
#include <malloc.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static int *counter;

__attribute__((constructor)) static void map_counter(void) {
  int file = fileno(tmpfile());
  if (ftruncate(file, 4096)) abort();
  counter = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (counter == MAP_FAILED) abort();
}

int count_in_a_file(void) { return ++*counter; }

void *allocate(int way, const char *text) {
  size_t size = strlen(text);
  void *block = 0;
  switch (way) {
    case 0: return malloc(size);
    case 1: return calloc(size, 1);
    case 2: return realloc(realloc(block, 8), size);
    case 3: return aligned_alloc(64, size);
    case 4: return posix_memalign(&block, 64, size) ? 0 : block;
    case 5: return strdup(text);
    default: return asprintf((char **)&block, "%s", text) < 0 ? 0 : block;
  }
}

size_t bytes_in_use(void) {
  struct mallinfo2 all = mallinfo2();
  return all.uordblks + all.hblkhd;
}
