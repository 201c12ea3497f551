#!/usr/bin/env python3
"""DO10. A session that the `discv5` crate has dropped fails a request seconds later."""
from cases import *

judge_by_the_list("network", 917002056, nodes=76)
