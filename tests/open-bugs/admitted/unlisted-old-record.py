#!/usr/bin/env python3
"""DO11. A record rises and falls within one batch of the `discv5` crate."""
from cases import *

judge_by_the_list("network", 917003030, nodes=51)
