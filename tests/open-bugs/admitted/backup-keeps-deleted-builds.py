#!/usr/bin/env python3
"""AI6. All sweeps are deleted while a backup is read slowly. Their room should come back before it ends.

In the control there is no backup. Needs a mount namespace.
"""
from clusters import *

own_mounts()


def trial(is_control):
    cluster, sweeps = on_a_small_disk(2000), []
    for name in range(3):
        sweeps.append(cluster.submit(1, build := another_build(name, 40)))
        build.unlink()

    def state_mib():
        """It includes files that are open and have no name."""
        others = sum(used_kib(cluster.data(1) / folder) for folder in ("ledger/log", "spare-room"))
        return (shutil.disk_usage(cluster.data(1)).used >> 20) - (others >> 10)

    before = state_mib()
    if not is_control:
        (out := cluster.directory / "backups").mkdir()
        backup = cluster.spawn("backup", *cluster.argv("cluster", "backup", out / "backup"))
        assert until(lambda: used_kib(out) > 512, 60, 0.002)
        backup.send_signal(signal.SIGSTOP)
        assert used_kib(out) >> 10 < before / 2, "the backup was nearly over"

    def read_a_little():
        """A backup that stands still is given up."""
        if not is_control:
            so_far, deadline = used_kib(out), time.monotonic() + 1
            backup.send_signal(signal.SIGCONT)
            while used_kib(out) < so_far + 2048 and time.monotonic() < deadline:
                pass
            backup.send_signal(signal.SIGSTOP)

    for sweep in sweeps:
        assert cluster.call("delete", sweep)[0] == 0
        read_a_little()
    is_freed = until(lambda: read_a_little() or state_mib() < before / 4, 20, 1)
    print(f"  The state took {before} MiB, and takes {state_mib()}")
    assert is_control or backup.poll() is None, "the backup has ended"
    if not is_control:
        backup.send_signal(signal.SIGCONT)
        assert backup.wait() == 0, cluster.log("backup")
        assert until(lambda: state_mib() < before / 4, 60), "the backup's end frees nothing"
    return is_freed


judge(trial, 400)
