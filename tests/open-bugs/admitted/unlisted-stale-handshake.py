#!/usr/bin/env python3
"""DO8. The `discv5` crate's stale handshake is an overtaken one, or a copy."""
from cases import *

judge_by_the_list("network", 917002456, nodes=54)
