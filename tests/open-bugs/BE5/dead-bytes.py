#!/usr/bin/env python3
"""BE5. One bit flips in a log entry that a lone coordinator has purged, and will never read.

It must either go on serving, or else find the same damage when it starts again. In the control the byte is written unchanged.
"""
from common import *


def trial(is_control):
    cluster = Cluster(1, log_kib=1024)
    cluster.start()
    assert until(cluster.serves, 30)
    cluster.worker(1)
    sweeps = [cluster.submit(1, another_build(name, 8)) for name in range(3)]
    assert all(cluster.verdicts(sweep, "wait") for sweep in sweeps)
    time.sleep(3)
    oldest = min(cluster.data(1).glob("ledger/log/keyspaces/*/blobs/*"), key=lambda file: int(file.name))
    with open(oldest, "r+b") as file:
        at = oldest.stat().st_size // 4
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ (not is_control)]), at)
    if not until(cluster.ended, 15):
        return cluster.serves()
    print("  It has exited:", cluster.log(1).splitlines()[-1])
    cluster.start()
    is_whole = until(cluster.serves, 20) and all(cluster.verdicts(sweep) for sweep in sweeps)
    print(f"  Started again, it serves every verdict: {is_whole}. A backup exits {cluster.call('cluster', 'backup', TMP / 'backup')[0]}")
    return not is_whole


judge(trial, 200)
