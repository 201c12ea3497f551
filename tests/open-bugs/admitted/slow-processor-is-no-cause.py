#!/usr/bin/env python3
"""DR4. A slow processor makes a node miss a deadline. The viewer must list it as a cause, and not each end of its work."""
from cases import *

page = timeline(run(admitted(), "slow_receiver", "--seed", 0).expect(100).example(), "original")
events = page["events"]
[slowed] = [event["text"] for event in events if event["kind"] == "machine"]
causes = [events[at]["text"] for at in events[page["focus"]]["factors"]]
judge(slowed in causes and "resumed" not in causes, f"the causes are {causes}, and the fault was `{slowed}`")
