#!/usr/bin/env python3
"""FF2. A client with an old file should refuse a coordinator's revoked key, although it reaches no other coordinator.

In the control it has its new file.
"""
from common import *


def trial(is_control):
    cluster = Cluster(3)
    keys = shutil.copytree(cluster.directory, cluster.directory.with_name("keys"))
    subprocess.run([SEEDBED, "cluster", "revoke", keys, keys / "coordinator-1.toml"], check=True, capture_output=True)
    if is_control:
        shutil.copy(keys / "client.toml", cluster.directory)
    cluster.start(1)
    said = until(lambda: re.search("revoked key|waiting for", cluster.status().get(1, "")), 30)
    assert said, cluster.status()
    return said[0] == "revoked key"


judge(trial, 60)
