#!/usr/bin/env python3
"""BE2. One bit flips in the journal of each follower, 30 s apart. Once all follow, all restart, the leader on an empty disk.

The ten verdicts must survive. The bit is in a batch's header, and in the control in its body.
DAMAGE=count (the default), sequence, lock or settings chooses the fault.
"""
from common import *


def flip(log, at):
    with open(min(log.glob("*.jnl")), "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 0x80]), at)


DAMAGE = {
    "body": lambda log: flip(log, 35),
    "count": lambda log: flip(log, 1),
    "sequence": lambda log: flip(log, 8),
    "lock": lambda log: (log / "lock").unlink(),
    "settings": lambda log: shutil.rmtree(log / "keyspaces/0"),
}


def trial(is_control):
    cluster = Cluster(3)
    cluster.start()
    assert until(cluster.serves, 30)
    cluster.worker(1)
    sweep = cluster.submit(10)
    assert len(cluster.verdicts(sweep, "wait")) == 10
    cluster.kill("worker")
    leader = cluster.leader()
    for id in set(cluster.ids) - {leader}:
        DAMAGE["body" if is_control else os.environ.get("DAMAGE", "count")](cluster.data(id) / "ledger/log")
        time.sleep(30)
        print(f"  Coordinator {id} has noticed: {'its disk failed' in cluster.log(id)}")
        assert until(cluster.serves, 30)
    # The leader's machine is lost in a power cut, which restarts the others.
    cluster.kill(*cluster.ids)
    cluster.empty(leader)
    cluster.start()
    until(cluster.serves, 30)
    cluster.show()
    saved = len(cluster.verdicts(sweep))
    print(f"  {saved} of 10 verdicts can be read")
    return saved == 10


judge(trial, 280)
