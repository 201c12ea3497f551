#!/usr/bin/env python3
"""A sweep with a list of known failures is cancelled once it has shown a failure that is not listed (P15, P18).

`wait` must give the same status before and after the leader restarts. The control is the same suite with no list.
"""
from common import *


def trial(is_control):
    cluster = Cluster(3).up()
    cluster.worker("worker")
    runs = suite("network", 1, nodes="8", duration="20s", defect="first-part-only,pong-wrong-seq")
    runs.write_text(runs.read_text() + '[[known]]\ngroup = "0123456789"\nreason = "another bug"\n' * (not is_control))
    for offset in range(5):
        sweep = cluster.call("sweep", runs, "--build", build("larkspur"), "--seed-offset", offset)
        assert until(lambda: any(is_control or row.get("shrunk") for row in sweep.of("failure")) or sweep.of("verdict"), 120, 0.005)
        cluster.running["worker"].send_signal(signal.SIGSTOP)
        id = cluster.sweeps()[-1]["sweep"]
        assert cluster.call("cancel", id).end().status == 0
        cluster.running["worker"].send_signal(signal.SIGCONT)
        if not sweep.end().of("verdict"):
            break
    else:
        raise RuntimeError("each run had its verdict before it could be cancelled")
    before, listed = cluster.call("wait", id).end(), cluster.call("verdicts", id).end()
    cluster.kill(leader := cluster.leader(), how=signal.SIGTERM)
    cluster.start(leader)
    assert until(cluster.is_whole, 60)
    after = cluster.call("wait", id).end()
    print(f"  `sweep` {sweep.status}, `wait` {before.status}, `verdicts` {listed.status}; after the leader's restart, `wait` {after.status}")
    print("  before:", *before.said.splitlines()[-5:], sep="\n      ")
    print("  after:", *after.said.splitlines()[-5:], sep="\n      ")
    return before.status == after.status


judge(trial)
