#!/usr/bin/env python3
"""UG4. One of two workers can no longer reach its cached build, and each call hangs. An audited sweep should end within a minute.

In the control its disk is sound. It needs root, to give each worker a machine's name.
"""
from common import *

HANG = shim(r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int statx(int directory, const char *path, int flags, unsigned mask, void *out) {
    while (path && strstr(path, "/builds/") && !access(getenv("FLAG"), F_OK)) usleep(20000);
    return syscall(SYS_statx, directory, path, flags, mask, out);
}
""")


def trial(is_control):
    cluster = Cluster(1)
    cluster.start()
    assert until(cluster.serves, 30)

    def worker(name):
        named = ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', name]
        options = ["--slots", 2, "--data", cluster.directory / name]
        env = {**os.environ, "LD_PRELOAD": HANG, "FLAG": str(cluster.flag(name))}
        cluster.spawn(name, *named, SEEDBED, "worker", cluster.directory / "worker.toml", *options, env=env)

    worker("ill")
    assert len(cluster.verdicts(cluster.submit(1), "wait")) == 1
    worker("sound")
    assert until(lambda: "joining" in cluster.log("sound"), 30)
    if not is_control:
        cluster.flag("ill").touch()
    return cluster.call("sweep", suite(40), "--build", canaries(), "--audit", 100, seconds=60)[0] == 0


judge(trial, 180)
