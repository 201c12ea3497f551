#!/usr/bin/env python3
"""DR8. A run's page should warn, as its story does, that the example is another instance. The table of a report that was cut
short should count the runs that are still failing."""
import signal

from cases import *

build, faults = larkspur(), []
done = run(build, "network", "--seed", 27, defect="duplicate-part-counted,request-id-from-clock").expect(100)
assert "another instance" in done.said
if "another instance" not in (done.out / "run-0.html").read_text():
    faults.append("the page omits that its example is another instance")

argv = [SEEDBED, "run", "network", "--build", build, "--seed", "0", "--set", "nodes=50", "--set", "defect=duplicate-part-counted"]
with subprocess.Popen([*argv, "--out", WORK / "cut", "--json"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as cut:
    next(line for line in cut.stderr if line.startswith("A check has failed"))
    cut.send_signal(signal.SIGINT)
    [summary] = [row for row in map(json.loads, cut.communicate()[0].splitlines()) if row["type"] == "summary"]
assert summary["failing"] == 1, summary
table = re.search(r'<table id="scenarios">(.*?)</table>', (WORK / "cut/report.html").read_text(), re.S)[1]
if not re.search(r'<td class="number[^>]*>1<', table):
    faults.append("the table of scenarios lacks the run that is failing")
judge(not faults, faults)
