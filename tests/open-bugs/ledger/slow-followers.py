#!/usr/bin/env python3
"""TN1. Each sync of both followers takes 3 s longer, and the leader's disk is sound. A small sweep should end.

In the control all three disks are that slow, which is worse. It needs strace.
"""
from common import *

DELAY_MICROSECONDS, PATIENCE = 3_000_000, 180


def trial(is_control):
    cluster = Cluster(3)
    cluster.start()
    assert until(cluster.serves, 40)
    cluster.worker()
    assert cluster.call("wait", cluster.submit(2))[0] == 0
    leader = cluster.leader()
    assert leader
    tracers = [
        cluster.spawn(f"strace-{id}", "strace", "-fqq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e",
                      f"inject=fsync,fdatasync:delay_enter={DELAY_MICROSECONDS}", "-p", cluster.running[id].pid)
        for id in cluster.ids if is_control or id != leader
    ]
    time.sleep(2)
    assert all(tracer.poll() is None for tracer in tracers), "strace could not attach"
    began = time.monotonic()
    code, rows, said = cluster.call("sweep", suite(20), "--build", canaries(), "--detach", seconds=PATIENCE)
    if code == 0:
        code, _, said = cluster.call("wait", rows[0]["sweep"], seconds=PATIENCE - (time.monotonic() - began))
    print(f"    `sweep` gave {code} after {time.monotonic() - began:.0f} s: {said[-300:]}")
    cluster.show()
    return code == 0


canaries()
judge(trial, 300)
