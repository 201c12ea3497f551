#!/usr/bin/env python3
"""DR1. The subject of an ignored delivery must be that delivery."""
from cases import *

done = run(larkspur(), "network", "--seeds", 40, "--fail-fast", defect="last-attempt-deaf").expect(100)
page = timeline(done.example("delivery-handled"))
arrival = round(float(re.search(r"arrived at ([\d.]+)s", page["message"])[1]) * 1e6)
subject = page["events"][page["subject"]]
is_it = subject["kind"] == "deliver" and abs(subject["micros"] - arrival) <= 1
judge(is_it, f"`{page['message']}` marks `{subject['text']}`, at {subject['micros']} µs")
