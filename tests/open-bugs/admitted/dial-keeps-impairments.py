#!/usr/bin/env python3
"""NU7. With the dial at 10%, small MTUs should cost about a tenth of the datagrams. Up to a third is let pass."""
from cases import *

build = admitted()


def lost(dial):
    done = run(build, "long_datagrams", "--seeds", 60, fault_dial=dial).expect(0)
    return sum(row["measurements"]["lost"] for row in done.rows("verdict"))


full, low = lost("full"), lost("10%")
assert full > 1000, f"the control loses only {full}"
judge(low <= full / 3, f"{low:.0f} datagrams are lost at 10%, and {full:.0f} at full")
