#!/usr/bin/env python3
"""DO13. A copy of a part ends a request of the `discv5` crate that the tap sees as open."""
from cases import *

judge_by_the_list("network", 917002933, nodes=59)
