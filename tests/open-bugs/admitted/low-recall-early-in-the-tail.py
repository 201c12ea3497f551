#!/usr/bin/env python3
"""AA32. A node promises 90%, and three of its lookups in ten always miss. They are early in the calm tail, or in the control late."""
from cases import *

build = admitted()
run(build, "recall", "--seed", 0, misses=3, delay="60s").expect(100).example("lookup-recall")
done = run(build, "recall", "--seed", 0, misses=3).expect(0, 100, 106)
judge(done.rows("verdict")[0]["outcome"] != "pass", f"the run passes, with exit status {done.status}")
