#!/usr/bin/env python3
"""One I/O error during `cluster restore` (P44).

A failed read must not make it call a sound backup damaged, and a failed rename must leave nothing, or let it be repeated.
The control fails no call.
"""
from common import *

subprocess.run(["cc", "-O1", "-o", TMP / "fail-calls", Path(__file__).with_name("fail-calls.c")], check=True)


def restore(backup, new, under, number, kinds):
    note = folder() / "note"
    call = Call("cluster", "restore", backup, new, "--coordinators", addresses(1), prefix=[TMP / "fail-calls", under, number, 1, kinds, note])
    return call.end(), int(note.read_text().split()[-1])


def trial(is_control):
    cluster, backup, never = Cluster(1).up(), folder() / "backup", 10**6
    assert cluster.call("sweep", suite("echo", 2), "--build", build("canaries"), "--detach").end().status == 0
    assert cluster.call("cluster", "backup", backup).end().status == 0
    unread = restore(backup, folder() / "new", backup, never if is_control else 3, "r")[0]
    print(f"  a failed read: status {unread.status}: {unread.said.splitlines()[0][-120:]}")
    total = restore(backup, new := folder(), new, never, "m")[1]
    cut = restore(backup, new := folder(), new, never if is_control else total - 4, "m")[0]
    left = sorted(path.name for path in new.iterdir())
    print(f"  a failed rename: status {cut.status}, leaving {left}")
    return "damaged" not in unread.said and (cut.status == 0 or not left)


judge(trial)
