#!/usr/bin/env python3
"""AA26. One coordinator has refused a sweep that the others took, as could happen under 0.2.0. It should come to hold it.

No later release can make such copies, so a test of the ledger plants the difference.
"""
import subprocess
import sys

TEST = "ledger::tests::forks::a_copy_that_refused_a_sweep_which_the_others_took_comes_to_hold_it"
command = ["cargo", "test", "--release", "-p", "seedbed-fleet", "--lib", "--", "--ignored", "--exact", TEST]
printed = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
print(printed)
sys.exit(0 if " 1 passed" in printed else 1 if "the copies still differ" in printed else 2)
