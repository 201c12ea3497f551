#!/usr/bin/env python3
"""A run always fails. Its worker is cut off, and a slower machine uses up its tries. The first then delivers the failure.

The failed check must be shown from then on. In the control the worker returns after the first of those tries.
"""
from common import *

FAST, SLOW = sorted(os.sched_getaffinity(0))[:2]
SECOND = int(millions_a_second())


def trial(is_control):
    with Cluster() as cluster:
        links = cluster.reroute(Path(shutil.copy(cluster.directory / "worker.toml", cluster.directory / "far.toml"))).values()
        fast = cluster.worker("fast", core=FAST, named=True, file="far.toml")
        # The core decides only how long the first step takes. The log is the same everywhere.
        runs = suite(table(f"{FAST}?compute:{SECOND}/compute:{30 * SECOND} new"))
        id = cluster.sweep(runs, "--wall-limit", "3s", "--audit", 0, "--detach").end().of("submitted")[0]["sweep"]
        assert until(lambda: any(processor_time(pid) > 0.2 for pid in descendants(fast.pid)), 30, 0.02)
        for link in links:
            link.is_open.clear()
        alarms = lambda: list((cluster.directory / "fast").glob("alarms/*/*.alarm"))
        assert until(alarms, 30), "the run did not fail"
        assert until(lambda: cluster.workers() == 0, 30)
        cluster.worker("slow", core=SLOW, named=True)
        listed = lambda: cluster.call("sweeps").end().of("sweep")[0]
        assert until(lambda: listed()["unfinished_attempts"] >= 2 if is_control else listed()["state"] == "finished", 120)
        for link in links:
            link.is_open.set()
        assert until(lambda: not alarms(), 30), "the alarm was not confirmed"
        time.sleep(3)
        out = TMP / f"out-{is_control}"
        call = cluster.call("wait", id, "--out", out).end()
        is_named = "no-panic" in str(call.rows) + call.said + (out / "report.json").read_text()
        print("control:" if is_control else "case:", call.of("verdict")[0]["outcome"], f"exit {call.status}, the check is named: {is_named}")
        return is_named


signal.alarm(600)
assert trial(True), "the control failed"
finish(not trial(False))
