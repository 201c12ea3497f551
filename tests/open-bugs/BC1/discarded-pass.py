#!/usr/bin/env python3
"""A run has a known failure on one machine, and its second copy passes on another. The sweep must exit 107.

The pass arrives while the first worker confirms its failure. In the control it arrives after the verdict.
"""
from common import *

HERE, THERE = sorted(os.sched_getaffinity(0))[-2:]
LIST, WORK = known("old"), int(1.5 * millions_a_second())


def trial(is_control):
    with Cluster() as cluster:
        one = cluster.worker("one", core=HERE, named=True)
        # Most known failures of so short a run are only counted. Find a seed whose failure is replayed.
        rows = cluster.sweep(suite(table(f"compute:0 {HERE}?old", '"1000..1300"'), table("old"), LIST), "--audit", 0).end().of("verdict")
        seed = min(int(row["seed"]) for row in rows if row["run"] < 300 and row["shrunk"] is not None)
        # The second table only gives the group a smaller example, as any night would.
        runs = table(f"compute:{WORK} {HERE}?old", f'"{seed}..{seed + 1}"')
        id = cluster.sweep(suite(runs, table("old"), LIST), "--audit", 0, "--detach").end().of("submitted")[0]["sweep"]
        busy = lambda worker: [pid for pid in descendants(worker.pid) if not descendants(pid) and processor_time(pid) > 0.3]
        attempts = set()
        assert until(lambda: attempts.update(busy(one)) or len(attempts) > 1, 60), "the failure was not replayed"
        # The first machine is slow for a while: its worker answers, but its replay gets no processor.
        replay = [os.pidfd_open(pid) for pid in busy(one)]
        for process in replay:
            signal.pidfd_send_signal(process, signal.SIGSTOP)
        links = cluster.reroute(Path(shutil.copy(cluster.directory / "worker.toml", cluster.directory / "other.toml"))).values()
        other = cluster.worker("other", core=THERE, named=True, file="other.toml")
        assert until(lambda: busy(other), 80), "there was no second copy"
        if is_control:
            [link.is_open.clear() for link in links]
        assert until(lambda: not until(lambda: busy(other), 4), 60), "the second copy did not end"
        for process in replay:
            signal.pidfd_send_signal(process, signal.SIGCONT)
        cluster.call("wait", id).end()
        [link.is_open.set() for link in links]
        time.sleep(5)
        call = cluster.call("wait", id).end()
        verdict = next(row for row in call.of("verdict") if row["run"] == 0)
        copies = max(row["load"]["second_copies"] for row in cluster.status() if row["leading"])
        print("control:" if is_control else "case:", f"{copies} second copy, verdict {verdict['outcome']}, exit {call.status}")
        return call.status


signal.alarm(600)
assert trial(True) == 107, "the control failed"
finish(trial(False) != 107)
