#!/usr/bin/env python3
"""FF3. `cluster status` should get its answer while its own address opens thousands of silent connections a second.

The coordinator may have 96 files open. The control has no flood.
"""
import collections
import resource
import threading

from common import *


def flood(port):
    resource.setrlimit(resource.RLIMIT_NOFILE, (11_000, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    held = collections.deque(maxlen=10_000)
    for number in range(100_000):
        held.append(socket.socket())
        held[-1].setblocking(False)
        held[-1].connect_ex(("127.0.0.1", port))
        if number % 10 == 0:
            time.sleep(0.005)


def trial(is_control):
    cluster = Cluster(1)
    cluster.start(prefix=["prlimit", "--nofile=96"])
    assert until(cluster.serves, 30)
    port = int(re.search(r'"127.0.0.1:(\d+)"', (cluster.directory / "client.toml").read_text())[1])
    if not is_control:
        threading.Thread(target=flood, args=[port], daemon=True).start()
    time.sleep(5)
    return all(cluster.serves() for _ in range(20))


judge(trial, 120)
