#!/usr/bin/env bash
# BB6. Each call must be answered as on Linux, or be refused by name.
source tests/open-bugs/common.sh
mkdir app && cc -O1 -w -xc - -o app/node <<'C' || broken "cannot compile"
#define _GNU_SOURCE
#include <fcntl.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>
#define IS(name) !strcmp(words[1], name)
int main(int count, char **words) {
    char *page = mmap(0, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), file[] = "/tmp/caseXXXXXX";
    int is_right = mkstemp(file) >= 0;
    if (IS("fchmodat")) is_right = fchmodat(AT_FDCWD, file, 0600, AT_SYMLINK_NOFOLLOW) == 0;
    if (IS("poll")) is_right = poll(&(struct pollfd){1, POLLIN}, 1, 0) == 0;
    if (IS("pwritev2")) is_right = pwritev2(1, &(struct iovec){"\n", 1}, 1, -1, 0) == 1;
    if (IS("msync")) is_right = msync(page, 4096, MS_SYNC | MS_ASYNC) < 0;
    if (IS("madvise")) is_right = madvise(page, 4096, 23 /* MADV_POPULATE_WRITE */) < 0;
    if (IS("mlock")) is_right = munmap(page, 4096) == 0 && mlock(page, 4096) < 0;
    unlink(file);
    fputs(is_right ? "done\n" : "differs\n", stderr);
    if (count < 3) pause();
}
C
[ "$(run finishes --seed 0)" = 0 ] || broken "the control: $(tail "$work/err")"
for call in fchmodat poll pwritev2 msync madvise mlock; do
    [[ $(app/node $call exit 2>&1) = *done ]] || broken "$call differs on this machine"
    [ "$(run finishes --seed 0 --set how=$call)" = 0 ] || grep -q 'not simulated' "$work/out" || wrong "$call differs from Linux"
done
finish
