#!/usr/bin/env python3
"""PL1. A node polls by design. Another of its threads yields for ever, or in the control reads the clock for ever."""
from cases import *

build = admitted()
run(build, "loop_beside_a_poller", "--seed", 0, yields="false").expect(100, 106)
judge(run(build, "loop_beside_a_poller", "--seed", 0).expect(0, 100, 106).status != 0, "the endless loop passes")
