#!/usr/bin/env python3
"""AA38. A sweep with a cluster of its own should pass on a disk that takes 1.5 s for each sync.

In the control the disk is sound.
"""
from common import *

SLOW_SYNCS = """
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) { usleep(1500000); return syscall(SYS_fsync, file); }
int fdatasync(int file) { return fsync(file); }
"""


def trial(is_control):
    environment = os.environ | ({} if is_control else {"LD_PRELOAD": shim(SLOW_SYNCS)})
    children.append(sweep := subprocess.Popen([SEEDBED, "sweep", suite(1), "--build", canaries()], env=environment, cwd=TMP))
    return sweep.wait() == 0


judge(trial, 800)
