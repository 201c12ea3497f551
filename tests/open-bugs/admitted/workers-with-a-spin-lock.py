#!/usr/bin/env python3
"""DA15. Two correct workers share a spin lock, or in the control a mutex."""
from cases import *

build = admitted()
run(build, "workers", "--seeds", 3, spins="false").expect(0)
done = run(build, "workers", "--seeds", 3).expect(0, 100, 106)
judge(done.status == 0, f"exit status {done.status}, although both workers make progress")
