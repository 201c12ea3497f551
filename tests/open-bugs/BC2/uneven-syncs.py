#!/usr/bin/env python3
"""Every second sync of each coordinator is slow. A sweep must end, as it does in the control, where every sync is."""
from common import *

MILLISECONDS, PATIENCE = int(os.environ.get("SYNC_MS", 3000)), 180


def trial(period):
    cluster, switch = Cluster(), TMP / f"slow-{period}"
    disk = library(f"""#include <unistd.h>
        static _Atomic int count;
        #define SLOW(name) int name(int fd) {{ \\
            if (!access("{switch}", F_OK) && count++ % {period} == 0) usleep({MILLISECONDS}000); \\
            return ((int (*)(int))dlsym(RTLD_NEXT, #name))(fd); }}
        SLOW(fsync) SLOW(fdatasync)""")
    cluster.prefix = dict.fromkeys(cluster.ids, disk)
    with cluster:
        id = cluster.sweep(suite(table("pass", 20)), "--detach").end().of("submitted")[0]["sweep"]
        switch.touch()
        cluster.spawn("worker", SEEDBED, "worker", cluster.directory / "worker.toml", "--slots", 1)
        call = cluster.call("wait", id).end(PATIENCE)
        terms = [row.get("ledger", {}).get("term") for row in cluster.status()]
        print(f"1 sync in {period} takes {MILLISECONDS} ms: exit {call.status} after {call.took:.0f} s, "
              f"{len(call.of('verdict'))} of 20 verdicts, terms {terms}")
        return call.status == 0


signal.alarm(600)
assert trial(1), "the control failed"
finish(not trial(2))
