#!/usr/bin/env python3
"""DA6. A shared function counts its calls, which shows in the log. The run has over 2 million events, or in the control 200,000."""
from cases import *

build = admitted()


def sweep(timers):
    (WORK / "suite.toml").write_text(f'[[runs]]\nscenario = "counted_calls"\nseeds = 1\nset = {{ timers = {timers} }}\n')
    return Command("run", "--suite", WORK / "suite.toml", "--build", build, "--audit", 100, "--out", WORK / str(timers))


assert "`square`" in sweep(200_000).expect(106, 107).said, "the control"
judge(sweep(2_100_000).expect(0, 106, 107).status != 0, "it is green, although sharing changes its log")
