#!/usr/bin/env python3
"""BM3. A revocation that lost its last two digits when it was copied should be refused or warned of, since nobody else will take it.

In the control it is whole, and a client with an old file learns it.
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
    for id in others:
        text = (keys / f"coordinator-{id}.toml").read_text()
        if not is_control:
            text = re.sub(r'(revoked_coordinators = .*)[0-9a-f]{2}"', r'\1"', text)
        (cluster.directory / f"coordinator-{id}.toml").write_text(text)
    time.sleep(8)
    is_told = any("signature" in cluster.log(id) for id in others)
    has_learnt = any("revoked key" in cluster.status()[holder] for _ in range(60))
    print(f"  The operator is told: {is_told}. The client learns it: {has_learnt}")
    return is_told or has_learnt


judge(trial, 120)
