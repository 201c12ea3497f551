#!/usr/bin/env python3
"""K55. Another program fills a lone coordinator's disk. Deleting a sweep should still work.

In the control it leaves 100 MiB. Needs a mount namespace.
"""
from common import *

own_mounts()


def trial(is_control):
    cluster = Cluster(1)
    founder = (cluster.data(1) / "founder").read_text()
    small_disk(cluster.data(1), 300)
    (cluster.data(1) / "founder").write_text(founder)
    cluster.start()
    assert until(cluster.serves, 30)
    sweeps = [cluster.submit(1) for _ in range(20)]
    with open(cluster.data(1) / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(cluster.data(1)).free - is_control * (100 << 20))
    return all(cluster.call("delete", sweep, seconds=20)[0] == 0 for sweep in sweeps)


judge(trial, 150)
