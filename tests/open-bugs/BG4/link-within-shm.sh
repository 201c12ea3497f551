#!/usr/bin/env bash
# BG4. A link within /dev/shm must work, whatever other names the file has had.
source tests/open-bugs/common.sh
mkdir app && cc -xc - -o app/node <<'C' || broken "it needs cc"
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int count, char **words) {
    if (chdir(count > 2 ? words[2] : "/dev/shm") || mkdir("staging", 0700)) return 3;
    close(creat("first", 0600));
    if (link("first", "staging/file") || unlink("staging/file")) return 3;
    if (strcmp(words[1], "control")) rmdir("staging");
    if (link("first", "second")) perror("link"); else fputs("done\n", stderr);
    if (count < 3) pause();
}
C
[ "$(app/node rmdir "$work" 2>&1)" = done ] || broken "it fails on this machine"
[ "$(run finishes --seeds 4)" = 0 ] || broken "the control: $(tail "$work/err")"
[ "$(run finishes --seeds 4 --set how=rmdir)" = 0 ] || wrong "$(jq -r '.failures[]?.message' "$work/out" | head -1)"
finish
