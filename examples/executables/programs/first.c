static int value;
__attribute__((constructor)) static void start(void) { value += 10; }
int first(void) { return value; }
