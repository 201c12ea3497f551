#!/usr/bin/env python3
"""OE6. Of three, one is dead. Another's syncs fail for a moment. Nobody restarts. The two must serve again, as under 0.6.0.
This stays wrong if only the manual is mended. In the control, no coordinator is dead."""
from common import *


def trial(is_control):
    cluster = Cluster(3, retire_seconds=3)
    one, two, three = cluster.first
    flag = cluster.directory / "flag"
    library = shim("eio", """
        #define _GNU_SOURCE
        #include <errno.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        #define FAIL(name) int name(int file) { return access("%s", F_OK) ? syscall(SYS_##name, file) : (errno = EIO, -1); }
        FAIL(fsync)
        FAIL(fdatasync)
        """ % flag)
    one.start(), two.start(env={**os.environ, "LD_PRELOAD": library}), three.start()
    assert until(lambda: cluster.serves(one, two, three), 60)
    if not is_control:
        three.kill()
        time.sleep(12)
    assert until(lambda: cluster.serves(one, two), 30)
    flag.touch()
    cluster.call([one, two], "cancel", "0000000000000001", seconds=3)
    time.sleep(1)
    flag.unlink()
    serves = until(lambda: cluster.serves(one, two), 30)
    cluster.show()
    return serves


judge(trial, 150)
