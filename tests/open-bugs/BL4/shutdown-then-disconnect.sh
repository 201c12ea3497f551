#!/usr/bin/env bash
# BL4. The FIN of a shutdown leaves before the reset of a later disconnection in the same turn.
source tests/open-bugs/common.sh
mkdir app && cc -O1 -xc - -o app/node <<'C' || broken "cannot compile"
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **words) {
    struct sockaddr_in to = {AF_INET, htons(9100), {inet_addr(words[1])}};
    int s = socket(AF_INET, SOCK_STREAM, 0);
    char byte;
    if (count == 2) {
        bind(s, (void *)&to, sizeof to), listen(s, 1), s = accept(s, 0, 0), sleep(1);
        fprintf(stderr, "read %zd\n", read(s, &byte, 1));
    } else {
        connect(s, (void *)&to, sizeof to), usleep(400000), shutdown(s, SHUT_WR);
        if (atoi(words[2])) usleep(atoi(words[2]));
        connect(s, &(struct sockaddr){AF_UNSPEC}, sizeof to);
    }
    pause();
}
C
it=$(build scenarios) || broken "it does not compile"
[ "$(run case --build "$it" --seeds 0..3 --set gap=1)" = 0 ] || broken "the control"
[ "$(run case --build "$it" --seeds 0..3)" = 0 ] || wrong "the peer never gets the FIN"
finish
