#!/usr/bin/env python3
"""DO12. The `discv5` crate's second challenge makes the other node drop an answer."""
from cases import *

judge_by_the_list("network", 917003730, nodes=341)
