#!/usr/bin/env python3
"""DR7. `branch` must name each event of its odds as the log does."""
from cases import *

file = run(admitted(), "delayed", "--seeds", 200, "--fail-fast").expect(100).example()
log = {row["index"]: row["text"] for row in Command("log", file, "--shrunk").expect(0).rows("event")}
marks = re.findall(r"(?m)^  event (\d+): (.*)$", Command("branch", file, "--shrunk", "--jobs", 2).expect(0).said)
assert any("will take" in text for _, text in marks), marks
false = [f"event {at} is `{log[int(at)]}`, not `{text}`" for at, text in marks if log[int(at)] not in text]
judge(not false, false)
