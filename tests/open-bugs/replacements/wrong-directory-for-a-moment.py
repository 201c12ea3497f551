#!/usr/bin/env python3
"""OE3. All three are started on a wrong, empty directory, as by one typo in a shared unit. They stall, and save nothing.
The typo is mended, and they are restarted in turn on their own data. If that does not do, all are stopped and started together.

The cluster must serve its sweep again. In the control, all three are stopped before the first gets its own data back.
"""
from places import *


def trial(is_control):
    cluster = Cluster(3)
    machines = cluster.first
    cluster.up(*machines)
    sweep = cluster.sweep(*machines)
    assert sweep
    own = {machine: machine.data for machine in machines}
    for machine in machines:
        machine.kill()
    for machine in machines:
        machine.data = Path(f"{machine.data}-typo")
        machine.list({})
        machine.start()
    assert until(lambda: all("no coordinator has any data" in machine.said() for machine in machines), 60), cluster.show()
    for machine in machines if is_control else []:
        machine.kill()
    for machine in machines:
        machine.kill()
        machine.data = own[machine]
        machine.list({})
        machine.start()
        time.sleep(4)
    if not until(lambda: cluster.serves(*machines), 15):
        for machine in machines:
            print(f"    {machine.name}: {machine.said()}")
            machine.kill()
        print("  All start together:")
        for machine in machines:
            machine.start()
    serves = until(lambda: cluster.serves(*machines), 30)
    cluster.show()
    return serves and cluster.verdicts(machines, sweep[0])[1] == sweep[1]


judge(trial, 240)
