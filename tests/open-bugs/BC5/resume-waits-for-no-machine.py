#!/usr/bin/env python3
"""A sweep of two machines is backed up, restored and resumed. The second machine joins 15 s after the first.

Its audits must wait for that machine, so the sweep must pass. In the control the old cluster restarts instead.
"""
from common import *

WORK = int(millions_a_second() / 10)


def finish_sweep(cluster, id):
    cluster.worker("one", named=True)
    assert cluster.call("resume", id).end().status == 0
    time.sleep(15)
    cluster.worker("other", named=True)
    call = cluster.call("wait", id).end()
    print(f"exit {call.status},", cluster.call("sweeps").end().of("sweep")[0]["audits_abandoned"], "audits abandoned")
    return call.status


signal.alarm(400)
with Cluster() as old:
    old.worker("one", named=True), old.worker("other", named=True)
    id = old.sweep(suite(table(f"compute:{WORK}", 40)), "--audit", 100, "--detach").end().of("submitted")[0]["sweep"]
    assert until(lambda: old.call("sweeps").end().of("sweep")[0]["audit_matches"] >= 4, 60)
    old.signal(signal.SIGSTOP, "one", "other")
    assert old.call("cluster", "backup", TMP / "backup").end().status == 0
    old.kill(*old.running)
    old.start()
    assert until(old.is_whole, 60)
    assert finish_sweep(old, id) == 0, "the control failed"

new = Cluster()
shutil.rmtree(new.directory)
addresses = ",".join(f"127.0.0.1:{port}" for port in new.ports)
assert Call("cluster", "restore", TMP / "backup", new.directory, "--coordinators", addresses).end().status == 0
with new:
    status = finish_sweep(new, id)
finish(status != 0)
