#!/usr/bin/env python3
"""A run has a known failure, and its worker is killed. It passes on another machine, and then fails again on the first.

The sweep must not be green. In the control the first machine does not come back.
"""
from common import *

HERE, THERE = sorted(os.sched_getaffinity(0))[-2:]
LIST, WORK = known("old"), int(millions_a_second())


def trial(is_control):
    with Cluster() as cluster:
        one = cluster.worker("one", core=HERE, named=True)
        # Most known failures of so short a run are only counted. Find a seed whose failure is replayed.
        rows = cluster.sweep(suite(table(f"compute:0 {HERE}?old", '"1000..1300"'), table("old"), LIST), "--audit", 0).end().of("verdict")
        seed = min(int(row["seed"]) for row in rows if row["run"] < 300 and row["shrunk"] is not None)
        runs = table(f"compute:{WORK} {HERE}?old", f'"{seed}..{seed + 1}"')
        id = cluster.sweep(suite(runs, table("old"), LIST), "--audit", 0, "--detach").end().of("submitted")[0]["sweep"]
        busy = lambda: [pid for pid in descendants(one.pid) if not descendants(pid) and processor_time(pid) > 0.3]
        attempts = set()
        assert until(lambda: attempts.update(busy()) or len(attempts) > 1, 90), "the failure was not replayed"
        cluster.kill("one")
        assert until(lambda: cluster.workers() == 0, 30)
        cluster.worker("other", core=THERE, named=True)
        assert until(lambda: cluster.call("sweeps").end().of("sweep")[-1]["unfinished_attempts"] >= 2, 90)
        if not is_control:
            cluster.kill("other")
            assert until(lambda: cluster.workers() == 0, 30)
            cluster.worker("one", core=HERE, named=True)
        call = cluster.call("wait", id).end(200)
        assert "so the run is not deterministic" in call.said, "the run did not pass elsewhere"
        print("control:" if is_control else "case:", f"exit {call.status}:", call.said.splitlines()[-1])
        return call.status


signal.alarm(600)
assert trial(True) in (106, 107), "the control failed"
finish(trial(False) == 0)
