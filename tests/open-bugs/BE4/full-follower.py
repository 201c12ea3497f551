#!/usr/bin/env python3
"""BE4. One follower has a disk of 700 MiB. Builds are submitted until it has been out of space for a while, and then all are deleted.

It must get its space back and follow. In the control the submissions stop before it is full. Needs a mount namespace.
"""
from common import *

own_mounts()


def trial(is_control):
    cluster, sweeps = Cluster(3), []
    files = {file: file.read_bytes() for file in cluster.data(3).iterdir()}
    small_disk(cluster.data(3), 700)
    for file, contents in files.items():
        file.write_bytes(contents)
    cluster.start()
    assert until(cluster.serves, 30)
    for name in range(8 if is_control else 48):
        build = another_build(name, 16)
        sweeps.append(cluster.submit(1, build))
        build.unlink()
    time.sleep(0 if is_control else 25)
    for sweep in sweeps:
        assert cluster.call("delete", sweep)[0] == 0
    time.sleep(10)
    is_back = until(cluster.serves, 90, 1)
    print(f"  With every sweep deleted, the ledgers take {[used_kib(cluster.data(id) / 'ledger') >> 10 for id in cluster.ids]} MiB")
    cluster.show()
    cluster.kill(*cluster.ids)
    cluster.start()
    print(f"  After a restart of all, the leader is {cluster.leader(40)}")
    cluster.show()
    return is_back


judge(trial, 500)
