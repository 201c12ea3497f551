#!/usr/bin/env python3
"""K40. One coordinator of three dies, and another restarts 3 s later. The two that live should serve.

In the control the second does not restart.
"""
from common import *


def trial(is_control):
    cluster = Cluster(3)
    cluster.start()
    assert until(cluster.serves, 30)
    cluster.kill(3)
    time.sleep(3)
    if not is_control:
        cluster.kill(2)
        cluster.start(2)
    time.sleep(3)
    return bool(until(lambda: cluster.serves(1, 2), 30))


judge(trial, 120)
