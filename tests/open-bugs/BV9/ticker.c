#include <string.h>
#include <time.h>
#include <unistd.h>

int main(int count, char **arguments) {
    for (struct timespec now;;) {
        usleep(100000);
        write(1, "tick\n", 5);
        if (!strcmp(arguments[1], "monotonic")) clock_gettime(CLOCK_MONOTONIC, &now);
    }
}
