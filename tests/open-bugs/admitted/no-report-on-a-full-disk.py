#!/usr/bin/env python3
"""DA16. Another program fills the disk while `run` goes on. Its report should still be whole. Needs a mount namespace."""
from clusters import *

own_mounts()


def trial(is_control):
    disk = Path(tempfile.mkdtemp(dir=TMP))
    small_disk(disk, 200)
    argv = [SEEDBED, "run", "echo", "--build", canaries(), "--set", "nodes=2", "--set", "datagrams=10", "--for", "5s"]
    options = dict(stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    children.append(run := subprocess.Popen([*argv, "--jobs", "1", "--out", disk / "out", "--json"], **options))
    next(line for line in run.stdout if json.loads(line)["type"] == "verdict")
    if not is_control:
        fill(disk)
    summary = [row for row in map(json.loads, run.stdout) if row["type"] == "summary"]
    print(f"  It exits {run.wait()}, and leaves {sorted(os.listdir(disk / 'out'))}")
    assert summary
    report = disk / "out/report.json"
    return report.exists() and json.loads(report.read_text() or "{}").get("status") == 0


judge(trial, 200)
