"""One round of an evolution strategy over a strategy's odds.

    search.py sample CENTRE.json STRATEGY DEFECTS SEED SECONDS >> samples   # on as many cores as there are
    search.py step CENTRE.json samples > NEXT.json

A sample scales each knob by a log-normal factor, and scores the mean log of core-seconds a catch.
A step moves each knob twice as far as the best fifth of the samples lies from their mean.
"""

import json
import math
import os
import random
import subprocess
import sys
import time
from pathlib import Path

SIGMA = 0.6
UNBOUNDED = {"LENGTH", "REST", "D_RESTART", "D_PAUSE", "D_PARTITION"}


def bounded(name: str, value: float) -> int:
    return max(
        2, round(value if name in UNBOUNDED else min(value, 1900 if name.startswith(("D_L", "D_O")) else 950))
    )


def score(knobs: dict[str, int], strategy: str, defects: str, first_seed: int) -> dict[str, float]:
    command = ["./catch", "--build", "build", "--nodes", "50", "--jobs", "1", "--no-shrink", "--trials", "5"]
    command += [
        "--cap",
        "1.5",
        "--strategies",
        strategy,
        "--defects",
        defects,
        "--first-seed",
        str(first_seed),
    ]
    environment = {**os.environ, "KNOBS": ",".join(f"{name}:{value}" for name, value in knobs.items())}
    lines = subprocess.run(command, env=environment, capture_output=True, check=True).stdout.splitlines()
    return {
        cell["defect"]: math.log(
            sum(trial["seconds"] for trial in cell["trials"])
            / (0.5 + sum(trial["catch"] is not None for trial in cell["trials"]))
        )
        for cell in map(json.loads, lines)
    }


def sample(centre: dict[str, int], strategy: str, defects: str, seed: str, seconds: str) -> None:
    dice, end = random.Random(seed), time.monotonic() + float(seconds)
    while time.monotonic() < end:
        knobs = {name: bounded(name, value * dice.lognormvariate(0, SIGMA)) for name, value in centre.items()}
        scores = score(knobs, strategy, defects, dice.randrange(1 << 40, 1 << 41))
        print(json.dumps({"knobs": knobs, "scores": scores}), flush=True)


def step(centre: dict[str, int], path: str) -> None:
    samples = [json.loads(line) for line in Path(path).read_text().splitlines()]
    means = [sum(each["scores"].values()) / len(each["scores"]) for each in samples]
    best = [
        samples[index]["knobs"]
        for index in sorted(range(len(samples)), key=means.__getitem__)[: len(samples) // 5]
    ]
    print(
        f"{len(samples)} samples, geometric mean {math.exp(sum(means) / len(means)):.3f} s", file=sys.stderr
    )

    def mean_log(name: str, rows: list[dict[str, int]]) -> float:
        return sum(math.log(row[name]) for row in rows) / len(rows)

    everyone = [each["knobs"] for each in samples]
    shift = {name: 2 * (mean_log(name, best) - mean_log(name, everyone)) for name in centre}
    print(json.dumps({name: bounded(name, value * math.exp(shift[name])) for name, value in centre.items()}))


{"sample": sample, "step": step}[sys.argv[1]](json.loads(Path(sys.argv[2]).read_text()), *sys.argv[3:])  # type: ignore[operator]
