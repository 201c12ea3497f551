// Its constructor needs that of first.c, and puts the count on the heap.
#include <stdlib.h>

int first(void);
static int *count, calls;
__attribute__((constructor)) static void start(void) { *(count = malloc(sizeof *count)) = first(); }
int next_number(void) { return ++*count + 100 * calls++; }
