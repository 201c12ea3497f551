#!/usr/bin/env python3
"""FF4. One read of the log's journal fails with EIO while a lone coordinator starts. It dies at its next sync.

Every verdict must be there afterwards. The read is one that begins at the third byte of an item, so sweeps are added until
there is such a read. In the control, the read that fails begins elsewhere. Needs a C compiler.
"""
import struct

from common import *

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int has_failed;
int fsync(int fd) {
    if (has_failed) _exit(9);
    return syscall(SYS_fsync, fd);
}
/* The file FLAG has a 1 at each offset from which a read may fail. Only the first such read does. */
ssize_t read(int fd, void *buffer, size_t size) {
    char link[40], path[4096] = {0}, is_marked = 0;
    if (!has_failed && size == 8192) {
        sprintf(link, "/proc/self/fd/%d", fd);
        if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/ledger/log/0.jnl")) {
            int marks = open(getenv("FLAG"), O_RDONLY);
            off_t at = lseek(fd, 0, SEEK_CUR);
            pread(marks, &is_marked, 1, at);
            close(marks);
            if (is_marked) {
                has_failed = 1;
                dprintf(2, "a read fails at %ld\n", at);
                errno = EIO;
                return -1;
            }
        }
    }
    return syscall(SYS_read, fd, buffer, size);
}
"""


def third_bytes(journal):
    at = 0
    while at < len(journal) and journal[at]:
        if journal[at] == 2:
            yield at + 2
            key, _, value = struct.unpack_from("<HII", journal, at + 11)
            at += 21 + key + value
        else:
            at += 13


def trial(is_control):
    cluster, library = Cluster(1), shim(SHIM)
    journal = cluster.data(1) / "ledger/log/0.jnl"
    saved = lambda: sum(row["pass"] for row in cluster.call("sweeps")[1])
    cluster.start()
    while "a read fails" not in cluster.log(1):
        assert cluster.leader()
        cluster.worker()
        assert len(cluster.verdicts(cluster.submit(1500), "wait", 300)) == 1500
        before = saved()
        cluster.kill("worker")
        cluster.running[1].terminate()
        assert cluster.running[1].wait() == 0
        contents = journal.read_bytes().rstrip(b"\0")
        marks = bytearray(len(contents) // 2) + bytearray([is_control]) * (len(contents) // 2 + 1)
        for at in third_bytes(contents):
            marks[at] = not is_control
        cluster.flag(1).write_bytes(marks)
        cluster.start_with(library)
        assert until(lambda: cluster.ended() or cluster.serves(), 60)
    cluster.kill(1)
    cluster.start()
    assert until(lambda: cluster.ended() or cluster.serves(), 60)
    left = len(journal.read_bytes().rstrip(b"\0"))
    print(f"  {re.search('a read fails.*', cluster.log(1))[0]}; the journal had {len(contents)} bytes, and has {left}")
    after = 0 if cluster.ended() else saved()
    print(f"  After another start with no fault, {after} of {before} verdicts can be read")
    print(f"  {cluster.log(1).splitlines()[-1]}")
    return after == before


judge(trial, 1200)
