#include <unistd.h>

int main(void) {
  for (write(1, "corrupt", 7);;) sleep(1);
}
