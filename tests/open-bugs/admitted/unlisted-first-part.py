#!/usr/bin/env python3
"""DO9. The `discv5` crate reads only a first part, on resuming or after a restart."""
from cases import *

judge_by_the_list("network", 917001658, nodes=54)
