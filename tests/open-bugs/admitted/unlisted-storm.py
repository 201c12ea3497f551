#!/usr/bin/env python3
"""MF8. In a short storm, the `discv5` crate's answers skip the bucket that was asked for first. Its list must make that green."""
from cases import *

storm = dict(nodes=317, duration="7s", bootnodes=1, joining="4s", lookup_interval="640ms", faults="none")

# Shrinking takes many minutes, and cannot make it green while the list has no entry for the defect.
if 'reason = "answer_skips_target_bucket' not in Path("suites/sigp-discv5.toml").read_text():
    sets = [f"--set={name}={value}" for name, value in storm.items()]
    argv = [SEEDBED, "run", "storm", "--build", sigp(), "--seed", "95320011", "--memory-limit", "4096", "--out", WORK / "out", *sets]
    with subprocess.Popen(argv, stderr=subprocess.PIPE, text=True) as running:
        failure = next((line for line in running.stderr if re.match("A check has failed: .*lookup-recall", line)), None)
        if failure:
            running.kill()
            judge(False, f"the list has no entry for this: {failure.strip()}")
judge_by_the_list("storm", 95320011, "--memory-limit", 4096, **storm)
