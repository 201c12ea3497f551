#!/usr/bin/env python3
"""DA4. A node's only two threads each wait for the other's message, or in the control for the other's lock."""
from cases import *

build = admitted()
run(build, "deadlock", "--seed", 0, through="locks").expect(100).example("no-deadlock")
judge(run(build, "deadlock", "--seed", 0).expect(0, 100, 106).status != 0, "the deadlock passes")
