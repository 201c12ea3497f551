#!/usr/bin/env python3
"""MF8. In a short storm, the `discv5` crate's answers skip the bucket that was asked for first."""
from cases import *

storm = dict(nodes=317, duration="7s", bootnodes=1, joining="4s", lookup_interval="640ms", faults="none")
judge_by_the_list("storm", 95320011, "--memory-limit", 4096, **storm)
