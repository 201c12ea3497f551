#!/usr/bin/env python3
"""DA12. Sweeps that each fit a coordinator's disk are accepted, and all their runs fail. Each should come to an end.

The control has one sweep. Needs a mount namespace.
"""
from clusters import *

own_mounts()
import cases

subprocess.run(["strip", "-o", TMP / "admitted", cases.admitted()], check=True)
(TMP / "red.toml").write_text('[[runs]]\nscenario = "large_failure"\nseeds = 1000\n')


def trial(is_control):
    cluster, sweeps = on_a_small_disk(12 * (TMP / "admitted").stat().st_size >> 20), []
    for offset in range(1 if is_control else 12):
        options = ["--build", TMP / "admitted", "--audit", 0, "--seed-offset", 1000 * offset, "--detach"]
        code, rows, text = cluster.call("sweep", TMP / "red.toml", *options)
        sweeps += [rows[0]["sweep"]] if code == 0 else []
    assert sweeps, text
    cluster.worker()
    latest, since = None, time.monotonic()
    while time.monotonic() < since + 60:
        code, rows, _ = cluster.call("sweeps", seconds=20)
        if code == 0 and all(row["state"] != "open" for row in rows):
            return True
        if code == 0 and rows != latest:
            latest, since = rows, time.monotonic()
        time.sleep(2)
    print(f"  {len(sweeps)} sweeps were accepted, and none has gained a verdict for a minute")
    cluster.show()
    assert "disk has only" in cluster.log(1), "the disk did not fill"
    return False


judge(trial, 800)
