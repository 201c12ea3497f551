#!/usr/bin/env python3
"""NJ6. Nine lookups in ten hang, calling a live peer, and end empty. Their node has a defence, or in the control none."""
from cases import *

build, settings = admitted(), dict(hangs="true", misses=9)
run(build, "recall", "--seed", 0, **settings).expect(100).example("lookup-recall")
done = run(build, "recall", "--seed", 0, has_defences="true", **settings).expect(0, 100, 106)
judge(done.rows("verdict")[0]["outcome"] != "pass", f"the run passes, with exit status {done.status}")
