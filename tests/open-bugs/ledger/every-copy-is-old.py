#!/usr/bin/env python3
"""K41. A sweep is saved on two disks of three, and both are replaced by old copies. The cluster should not deny the sweep.

In the control only one of the two is replaced.
"""
from common import *


def trial(is_control):
    cluster = Cluster(3)
    cluster.start()
    assert until(cluster.serves, 30)
    cluster.kill(*cluster.ids)
    for id in (1, 2):
        subprocess.run(["cp", "-a", cluster.data(id), f"{cluster.data(id)}.old"], check=True)
    cluster.start()
    assert until(cluster.serves, 30)
    cluster.kill(3)
    assert until(lambda: cluster.serves(1, 2), 30)
    sweep = cluster.submit(1)
    cluster.kill(1, 2)
    for id in (1,) if is_control else (1, 2):
        cluster.empty(id)
        os.rename(f"{cluster.data(id)}.old", cluster.data(id))
    cluster.start()
    until(cluster.serves, 30)
    return cluster.call("verdicts", sweep)[0] != 2


judge(trial, 150)
