#!/usr/bin/env python3
"""NW5. A correct node exits once, and boots again after a downtime that is longer than `settling`, which is 20 s."""
from cases import *

build = admitted()


def failures(downtime):
    calm = dict(nodes=4, faults="none", churn=0, rolling=0, partitions=0, shape="fixed")
    done = run(build, "mesh", "--seed", 0, quirk="exits-once", downtime=downtime, **calm).expect(0, 100)
    return [row["message"] for row in done.rows("failure")]


assert not failures("5s"), "the control"
found = failures("90s")
judge(not found, found)
