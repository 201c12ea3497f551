#!/usr/bin/env python3
"""DA8. Every second answer of each node is empty, for ever. It is allowed five tries, or in the control one."""
from cases import *

build, settings = admitted(), dict(quirk="misses-half", nodes=4, duration="10s")
run(build, "mesh", "--seeds", 8, "--fail-fast", **settings).expect(100).example()
done = run(build, "mesh", "--seeds", 8, tries=5, **settings).expect(0, 100, 106)
judge(done.status != 0, "a node whose lookups miss half of the time passes")
