#!/usr/bin/env python3
"""AA31. A file that is no build, and never reads its input, should end when the command that started it is killed.

The control reads its input.
"""
from common import *


def trial(is_control):
    build, started = TMP / "no-build", TMP / f"pid-{is_control}"
    build.write_text(f"#!/bin/sh\necho $$ > {started}\nexec {'cat' if is_control else 'sleep 15'}\n")
    build.chmod(0o755)
    children.append(command := subprocess.Popen([SEEDBED, "run", "echo", "--build", build], cwd=TMP))
    pid = until(lambda: started.exists() and started.read_text().strip(), 10)
    assert pid, "it was never started"
    command.kill()
    return until(lambda: not os.path.exists(f"/proc/{pid}/exe"), 5)


judge(trial, 60)
