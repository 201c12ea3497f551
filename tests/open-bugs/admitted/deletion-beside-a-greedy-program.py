#!/usr/bin/env python3
"""DA13. A program fills a coordinator's disk, and takes all that is freed. `delete` should work even on a full disk.

In the control the program fills the disk only once. Needs a mount namespace.
"""
import threading

from clusters import *

own_mounts()


def trial(is_control):
    cluster, has_ended = on_a_small_disk(1500), threading.Event()
    sweeps = [cluster.submit(1, another_build(name)) for name in range(2)]
    spare = cluster.data(1) / "spare-room/zeros"
    assert until(lambda: spare.exists() and spare.stat().st_size, 60)
    fill(cluster.data(1))

    def keep_full():
        while not is_control and not has_ended.is_set():
            fill(cluster.data(1))

    (greedy := threading.Thread(target=keep_full)).start()
    try:
        # The deletions may fit in pages that the store already has, and an upload does not.
        cluster.call("sweep", suite(1), "--build", another_build(2), "--detach", seconds=20)
        answers = [cluster.call("delete", sweep, seconds=90) for sweep in sweeps]
    finally:
        has_ended.set()
        greedy.join()
    print(f"  {[(code, text) for code, _, text in answers]}")
    return all(code == 0 for code, _, _ in answers)


judge(trial, 400)
