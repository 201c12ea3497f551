#!/usr/bin/env python3
"""NW4. `settles` must fail each of three leaks. The controls leak a socket each second, or in each quick lookup."""
from cases import *

build = admitted()


def is_caught(quirk):
    done = run(build, "mesh", "--seed", 0, quirk=quirk, nodes=4, duration="10s", shape="gentle,long")
    verdict = done.expect(0, 100).rows("verdict")[0]
    assert verdict["outcome"] == "pass" or verdict["check"] == "settles", verdict
    return verdict["outcome"] == "fail"


assert not is_caught("none") and is_caught("leaks-sockets") and is_caught("lookups-leak"), "the controls"
missed = [quirk for quirk in ("slow-lookups-leak", "leaks-duplicates", "leaks-threads") if not is_caught(quirk)]
judge(not missed, f"these pass: {missed}")
