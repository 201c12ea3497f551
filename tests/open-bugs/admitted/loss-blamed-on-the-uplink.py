#!/usr/bin/env python3
"""DR3. A full downlink loses datagrams. Its narrowing is the cause, although the uplink was narrowed later."""
from cases import *

build = admitted()


def causes(narrows_uplink):
    done = run(build, "full_downlink", "--seed", 0, narrows_uplink=narrows_uplink).expect(100)
    events = timeline(done.example(), "original")["events"]
    losses = [event for event in events if "downlink is full" in event["text"]]
    assert losses
    return {events[at]["text"] for loss in losses for at in loss["factors"]}


control, found = causes("false"), causes("true")
assert any("downlink" in cause for cause in control), control
judge(found == control, f"the viewer blames {found}")
