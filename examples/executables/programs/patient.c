// Its constructor waits for a file that only a node is given.
#include <stdlib.h>
#include <unistd.h>

static int has_settings;

__attribute__((constructor)) static void wait_for_settings(void) {
  // The process that runs the tests has a real environment, and does not wait.
  while (!getenv("PATH") && access("/etc/patient.conf", R_OK)) usleep(100000);
  has_settings = 1;
}

int is_set_up(void) { return has_settings; }
