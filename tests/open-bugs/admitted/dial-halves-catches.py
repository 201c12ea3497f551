#!/usr/bin/env python3
"""DA17. By default a test should catch a bug in about as many seeds as with a full dial. Three quarters are let pass."""
from cases import *

build = admitted()


def catches(**settings):
    return run(build, "counted_twice", "--seeds", 600, **settings).expect(100).rows("summary")[0]["fail"]


full, default = catches(fault_dial="full"), catches()
assert full >= 40, f"the control catches it only {full} times"
judge(default >= full * 3 / 4, f"{default} seeds catch it, and {full} with a full dial")
