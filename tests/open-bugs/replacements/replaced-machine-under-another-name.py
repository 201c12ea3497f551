#!/usr/bin/env python3
"""OE1. Of three, 2 is replaced. While 3 is cut off, 1 and the new 2 save a sweep. 1's disk is lost. The old 2 boots on its own data
and has its address back, but under another host name, as each `docker run` gives. The new 2 runs, and its disk is sound.

So the sweep must be read, or the cluster must stall. In the control, the old 2 has the host name that it had. This needs root.
"""
from places import *


def trial(is_control):
    cluster = Cluster(3)
    one, two, three = cluster.first
    mesh = Mesh(cluster)
    one.start(), start_as(two, "3f1c9a"), three.start()
    assert until(lambda: cluster.serves(one, two, three), 60), cluster.show()
    two.kill()
    new_two = mesh.add(cluster.machine(2, "new-2"))
    mesh.join(one, new_two, three)
    start_as(new_two, "b07e42")
    sweep = only_the_successor_has_a_sweep(cluster, mesh, new_two)

    one.kill()
    one.put_disk()
    mesh.cut([new_two], [one])
    mesh.join(one, two, three)
    start_as(two, "3f1c9a" if is_control else "77d0e5")
    one.start()
    until(lambda: cluster.serves(one, three) or two.process.poll() is not None, 25)
    mesh.links[new_two][3].lead_to(three.address)
    time.sleep(3)
    cluster.show()
    return not cluster.denies([one, two, three], sweep, 8)


judge(trial, 200)
