#!/usr/bin/env python3
"""OE2. Three run 0.6.0, which OLD names, and are upgraded. 2's machine does not come up, and is replaced. While 3 is cut off, 1 and
the new 2 save a sweep. 1's disk is lost. The old 2 comes up with the new release, in the same place, and has its address back.

The new 2 runs, and its disk is sound. So the sweep must be read, or the cluster must stall.
In the control, the old 2 has run the new release once before it was replaced.
"""
from places import *


def trial(is_control):
    release(OLD)
    cluster = Cluster(3)
    one, two, three = cluster.first
    mesh = Mesh(cluster)
    cluster.up(one, two, three)
    for machine in cluster.first:
        machine.kill()
    release(NEW)
    one.start(), three.start()
    if is_control:
        two.start()
        assert until(lambda: cluster.serves(one, two, three), 60), cluster.show()
        time.sleep(1)
        two.kill()
    new_two = mesh.add(cluster.machine(2, "new-2"))
    mesh.join(one, new_two, three)
    new_two.start()
    sweep = only_the_successor_has_a_sweep(cluster, mesh, new_two)

    one.kill()
    one.put_disk()
    mesh.cut([new_two], [one])
    mesh.join(one, two, three)
    two.start(), one.start()
    until(lambda: cluster.serves(one, three) or two.process.poll() is not None, 25)
    mesh.links[new_two][3].lead_to(three.address)
    time.sleep(3)
    cluster.show()
    return not cluster.denies([one, two, three], sweep, 8)


judge(trial, 200)
