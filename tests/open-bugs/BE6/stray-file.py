#!/usr/bin/env python3
"""BE6. An empty file of another program appears in `keyspaces/` of a running follower's log.

Within 30 s it must follow, or name the file. In the control the file is one directory further down.
"""
from common import *


def trial(is_control):
    cluster = Cluster(3)
    cluster.start()
    assert until(cluster.serves, 30)
    id = cluster.leader() % 3 + 1
    (cluster.data(id) / "ledger/log/keyspaces" / ("1" if is_control else "") / ".DS_Store").touch()
    time.sleep(30)
    cluster.show()
    return cluster.serves() or ".DS_Store" in cluster.log(id)


judge(trial, 120)
