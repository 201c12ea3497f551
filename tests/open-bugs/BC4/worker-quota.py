#!/usr/bin/env python3
"""A worker may store two and a half builds. Each of three sweeps has a new build, and must end.

A preloaded library gives EDQUOT beyond that size, as a quota does. In the control it gives ENOSPC, as a small disk does.
"""
from common import *


def trial(error):
    with Cluster() as cluster:
        cache, limit = cluster.directory / "worker/builds", int(2.5 * PROBE.stat().st_size)
        cluster.prefix["worker"] = library(f"""#include <dirent.h>
            #include <errno.h>
            #include <sys/stat.h>
            long write(int fd, const void *bytes, unsigned long count) {{
                struct stat file; DIR *cache; long used = count;
                if (fd > 2 && !fstat(fd, &file) && S_ISREG(file.st_mode) && (cache = opendir("{cache}"))) {{
                    for (struct dirent *it; (it = readdir(cache));)
                        if (!fstatat(dirfd(cache), it->d_name, &file, 0)) used += file.st_size;
                    closedir(cache);
                    if (used > {limit}) {{ errno = {error}; return -1; }}
                }}
                return ((long (*)(int, const void *, unsigned long))dlsym(RTLD_NEXT, "write"))(fd, bytes, count);
            }}""")
        cluster.worker("worker")
        calls = [cluster.sweep(suite(table("pass", 5)), build=larger_build(1)).end(120) for _ in range(3)]
        print(f"{error}: exits {[call.status for call in calls]}; the worker last said:", cluster.log("worker").splitlines()[-1])
        return all(call.status == 0 for call in calls)


signal.alarm(600)
assert trial("ENOSPC"), "the control failed"
finish(not trial("EDQUOT"))
