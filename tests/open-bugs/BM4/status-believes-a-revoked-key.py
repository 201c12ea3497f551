#!/usr/bin/env python3
"""BM4. `cluster status` with an old file should refuse a revoked key of which both other coordinators tell it.

In the control it has its new file.
"""
from common import *


def revoked_leader():
    """A running cluster, its leader, and a copy of its files in which the key of that is revoked."""
    cluster = Cluster(3)
    keys = shutil.copytree(cluster.directory, cluster.directory.with_name("keys"))
    cluster.start()
    assert until(cluster.serves, 30)
    holder = cluster.leader()
    subprocess.run([SEEDBED, "cluster", "revoke", keys, keys / f"coordinator-{holder}.toml"], check=True, capture_output=True)
    return cluster, holder, keys


def trial(is_control):
    cluster, holder, keys = revoked_leader()
    others = [id for id in cluster.ids if id != holder]
    for name in [f"coordinator-{id}.toml" for id in others] + ["client.toml"] * is_control:
        shutil.copy(keys / name, cluster.directory)
    time.sleep(8)
    assert until(lambda: cluster.serves(*others), 30)
    believed = sum("revoked key" not in cluster.status()[holder] for _ in range(40))
    print(f"  The holder was believed {believed} times of 40")
    return not believed


judge(trial, 120)
