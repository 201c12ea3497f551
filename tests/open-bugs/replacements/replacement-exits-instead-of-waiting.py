#!/usr/bin/env python3
"""OE5. 3 is replaced at a new address. The replacement starts 10 s before the others' files lead to it. The manual says that it waits.
In the control the old process is stopped; in the fault it still runs, which step 1 now allows."""
from common import *


def trial(is_control):
    cluster = Cluster(3)
    one, two, three = cluster.first
    cluster.up(one, two, three)
    if is_control:
        three.kill()
    new = cluster.machine(3, "new-3").start()
    time.sleep(10)
    for machine in (one, two):
        machine.list({3: new.address})
    until(lambda: new.process.poll() is not None or cluster.serves(one, two, new), 30)
    cluster.show()
    return cluster.serves(one, two, new)


judge(trial, 120)
