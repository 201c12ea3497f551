#!/usr/bin/env python3
"""AA26. Two copies each have a sweep that the other refused, as could happen under 0.2.0. A leader should list both.

No later release can make such copies, so a test of the ledger plants the difference.
"""
import subprocess
import sys

TEST = "ledger::tests::forks::copies_that_each_took_another_sweep_come_to_hold_both"
command = ["cargo", "test", "--release", "-p", "seedbed-fleet", "--lib", "--", "--ignored", "--exact", TEST]
printed = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
print(printed)
sys.exit(0 if " 1 passed" in printed else 1 if "the copies still differ" in printed else 2)
