#!/usr/bin/env python3
"""BU8. A follower's 120 MiB fill up, and all sweeps but one are deleted.

The follower should come back by itself, since it does after a restart. In the control the kept sweep is smaller. Needs a mount namespace.
"""

from common import *

own_mounts()


def trial(is_control):
    cluster = Cluster(3)
    for id in cluster.ids:
        files = {file: file.read_bytes() for file in cluster.data(id).iterdir()}
        small_disk(cluster.data(id), 120 if id == 3 else 2000)
        for file, contents in files.items():
            file.write_bytes(contents)

    def add(name, mib):
        build = another_build(name, mib)
        sweep = cluster.submit(1, build)
        build.unlink()
        return sweep

    cluster.start()
    assert until(cluster.serves, 60)
    add("kept", 4 if is_control else 8)
    sweeps = [add(name, 12) for name in range(5)]
    free = lambda: shutil.disk_usage(cluster.data(3)).free >> 20
    assert until(lambda: "behind" in cluster.status()[3], 10), cluster.status()
    for sweep in sweeps:
        assert cluster.call("delete", sweep)[0] == 0
    is_back = until(cluster.serves, 40, 1)
    print(f"  The ledgers take {[used_kib(cluster.data(id) / 'ledger') >> 10 for id in cluster.ids]} MiB; the third has {free()} free")
    cluster.show()
    if not is_back:
        cluster.kill(3)
        cluster.start(3)
        assert until(cluster.serves, 20), "the state does not fit"
        print("  After a restart it follows")
    return is_back


judge(trial, 300)
