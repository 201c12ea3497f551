#!/usr/bin/env python3
"""GF1. A follower's 700 MiB fill up, and sweeps are deleted until 256 MiB are left. It should follow again.

In the control all are deleted. Needs a mount namespace.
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
    for name in range(48):
        build = another_build(name, 16)
        sweeps.append(cluster.submit(1, build))
        build.unlink()
    for sweep in sweeps[: 48 if is_control else 32]:
        assert cluster.call("delete", sweep)[0] == 0
    is_back = until(cluster.serves, 60, 1)
    print(f"  The ledgers take {[used_kib(cluster.data(id) / 'ledger') >> 10 for id in cluster.ids]} MiB")
    cluster.show()
    return is_back


judge(trial, 500)
