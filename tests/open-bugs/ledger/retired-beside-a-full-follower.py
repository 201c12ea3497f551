#!/usr/bin/env python3
"""BU1. Of five, one is down until it is retired. The ledger then outgrows another's small disk, and the first comes back.

It should be taken back, so that the cluster carries on when a third dies. In the control the fifth disk is large enough.
Needs a mount namespace.
"""
from common import *

own_mounts()


def trial(is_control):
    cluster = Cluster(5, retire_seconds=int(os.environ.get("RETIRE", 4)))
    for id in cluster.ids:
        files = {file: file.read_bytes() for file in cluster.data(id).iterdir()}
        small_disk(cluster.data(id), 100 if id == 5 and not is_control else 2000)
        for file, contents in files.items():
            file.write_bytes(contents)
    cluster.start()
    assert until(cluster.serves, 60), (cluster.status(), cluster.ended())
    away = next(id for id in (2, 3) if id != cluster.leader())
    cluster.kill(away)
    assert until(lambda: any(f"{away} is retired" in cluster.log(id) for id in cluster.ids), 40)
    for name in range(6):
        build = another_build(name, 12)
        cluster.submit(1, build)
        build.unlink()
    cluster.start(away)
    is_back = until(lambda: cluster.serves(1, 2, 3, 4), 30, 1)
    print(f"  Coordinator {away} was started again, and is {'' if is_back else 'not '}back")
    cluster.show()
    cluster.kill(4)
    time.sleep(5)
    code, _, text = cluster.call("sweep", suite(1), "--build", canaries(), "--detach", seconds=30)
    print(f"  With coordinator 4 dead, a new sweep exits {code}: {text.splitlines()[-1]}")
    cluster.show()
    return is_back and code == 0


judge(trial, 400)
