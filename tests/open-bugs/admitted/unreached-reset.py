#!/usr/bin/env python3
"""EA7. No run reaches a `reset_connections`. In the control it is reached, and finds no connection."""
from cases import *

build = admitted()
assert run(build, "reset", "--seeds", 20, is_reached="true").expect(100).rows("summary")[0]["unmet"]
judge(run(build, "reset", "--seeds", 20).expect(0, 100, 106).status != 0, "it is green, and nothing was ever reset")
