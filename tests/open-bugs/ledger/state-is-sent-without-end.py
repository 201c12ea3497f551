#!/usr/bin/env python3
"""BU6. A coordinator's disk is a little too small for the ledger's state.

It should say that it has no room, and not be sent the state again and again. In the control that disk is much too small. Needs a mount namespace.
"""

from common import *

own_mounts()


def trial(is_control):
    cluster = Cluster(3)
    for id in cluster.ids:
        files = {file: file.read_bytes() for file in cluster.data(id).iterdir()}
        small_disk(cluster.data(id), 2000)
        for file, contents in files.items():
            file.write_bytes(contents)

    def add(name, mib):
        build = another_build(name, mib)
        sweep = cluster.submit(1, build)
        build.unlink()
        return sweep

    cluster.start()
    assert until(cluster.serves, 60)
    add("kept", 40)
    cluster.kill(3)
    for name in ("ledger", "spare-room"):
        shutil.rmtree(cluster.data(3) / name)
    resize(cluster.data(3), (12 if is_control else int(os.environ.get("MIB", 42))) << 10)
    cluster.start(3)
    assert cluster.leader()
    time.sleep(30)
    copies = cluster.log(3).count("cannot store a snapshot")
    print(f"  {copies} copies have failed for want of room")
    cluster.show()
    return copies <= 5


judge(trial, 200)
