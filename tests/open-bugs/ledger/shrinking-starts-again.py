#!/usr/bin/env python3
"""K61. The only worker dies more often than a failed run can be judged. The run should still get its verdict.

In the control the worker lives. LARKSPUR may name a ready build of that package.
"""
from common import *

BUILD = os.environ.get("LARKSPUR") or subprocess.check_output([SEEDBED, "build", "-p", "larkspur"], text=True).strip()
SUITE = TMP / "suite.toml"
SUITE.write_text('[[runs]]\nscenario = "network"\nseeds = "2..3"\nset = { nodes = 200, defect = "seq-reset-on-restart" }\n')
DEATHS = 12
undisturbed = []


def trial(is_control):
    cluster = Cluster(1)
    cluster.start()
    assert until(cluster.serves, 30)
    sweep = cluster.call("sweep", SUITE, "--build", Path(BUILD).resolve(), "--audit", 0, "--detach")[1][0]["sweep"]
    began = time.monotonic()
    for _ in range(0 if is_control else DEATHS):
        cluster.worker(slots=1)
        time.sleep(undisturbed[0] / 2)
        cluster.kill("worker")
    verdicts = cluster.verdicts(sweep)
    cluster.worker(slots=1)
    # Whatever came before, the run must fail once a worker lives.
    assert [row["outcome"] for row in cluster.verdicts(sweep, "wait", 600)] == ["fail"]
    undisturbed.append(time.monotonic() - began)
    print(f"  the verdict came after {undisturbed[-1]:.0f} s")
    return is_control or bool(verdicts)


judge(trial, 900)
