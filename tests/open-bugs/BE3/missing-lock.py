#!/usr/bin/env python3
"""BE3. All coordinators are killed, and the empty files named `lock` are removed as stale before they start again.

The ten verdicts must be served. In the control the files stay. COORDINATORS=1 shows a lone coordinator.
"""
from common import *


def trial(is_control):
    cluster = Cluster(int(os.environ.get("COORDINATORS", 3)))
    cluster.start()
    assert until(cluster.serves, 30)
    cluster.worker(1)
    sweep = cluster.submit(10)
    assert len(cluster.verdicts(sweep, "wait")) == 10
    cluster.kill("worker", *cluster.ids)
    for lock in [] if is_control else list(cluster.directory.glob("coordinator-*/**/lock")):
        assert lock.stat().st_size == 0
        lock.unlink()
    cluster.start()
    until(lambda: cluster.ended() or cluster.serves(), 30)
    cluster.show()
    print("  Coordinator 1's log ends:", *cluster.log(1).splitlines()[-4:], sep="\n    ")
    return len(cluster.verdicts(sweep)) == 10


judge(trial, 200)
