#!/usr/bin/env python3
"""AA41. A busy worker of 0.3.0 should end its drain although the coordinator has been upgraded meanwhile.

In the control the coordinator only restarts. Needs RELEASES.
"""
from common import *


def trial(is_control):
    release = Path(os.environ["RELEASES"], "0.3.0").resolve()
    cluster = Cluster(1, seedbed=str(release / "seedbed"))
    cluster.start()
    cluster.worker(1)
    sweep = cluster.submit(1_000_000, release / "canaries")
    assert until(lambda: cluster.call("sweeps")[1][0]["pass"], 60), sweep
    cluster.kill(1)
    cluster.seedbed = cluster.seedbed if is_control else SEEDBED
    cluster.start()
    cluster.running["worker"].terminate()
    assert until(cluster.serves, 30)
    return until(lambda: cluster.running["worker"].poll() is not None, 30)


judge(trial, 180)
