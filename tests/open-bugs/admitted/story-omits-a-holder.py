#!/usr/bin/env python3
"""NT1. A `never` fails on the values of two nodes. Its story must show how each came by its own."""
from cases import *

said = run(admitted(), "two_holders", "--seed", 0).expect(100).said
story = said[said.index("error[") : said.index("  group  ")]
shown = [node for node in ("bob", "cal") if re.search(rf"(?m)^ .*\ds +{node} +published", story)]
assert shown, story
judge(len(shown) == 2, f"it shows only {shown}:\n{story}")
