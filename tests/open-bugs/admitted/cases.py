"""What the scripts here share. Each exits 0 if the behaviour is right, 1 if it is wrong, and 2 if its control or its set-up fails.

SEEDBED names the command. LARKSPUR, SIGP and ADMITTED name the builds of the two examples and of the project beside this file.
"""

import atexit
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

ROOT = Path.cwd()
SEEDBED = Path(os.environ.get("SEEDBED", "target/release/seedbed")).resolve()
WORK = Path(tempfile.mkdtemp(prefix="admitted-"))
atexit.register(shutil.rmtree, WORK, ignore_errors=True)


def broken(*exception):
    traceback.print_exception(*exception)
    print("broken case: its control or its set-up failed", flush=True)
    shutil.rmtree(WORK, ignore_errors=True)
    os._exit(2)


sys.excepthook = broken


def judge(is_right, fault):
    print("right" if is_right else f"wrong: {fault}")
    sys.exit(0 if is_right else 1)


class Command:
    """A seedbed command that has ended."""

    def __init__(self, *args, cwd=None):
        argv = [SEEDBED, *map(str, args), "--json"]
        done = subprocess.run(argv, capture_output=True, text=True, timeout=1700, cwd=cwd)
        self.status, self.said = done.returncode, done.stderr
        self.all_rows = [json.loads(line) for line in done.stdout.splitlines()]

    def rows(self, kind):
        return [row for row in self.all_rows if row["type"] == kind]

    def expect(self, *statuses):
        assert self.status in statuses, f"exit status {self.status}, not {statuses}:\n{self.said[-3000:]}"
        return self

    def example(self, check=None):
        """The file of the first group, or of the first of this check."""
        return next(row["artifact"] for row in self.rows("group") if check in (None, row["check"]))


def compile_build(variable, *args, **options):
    argv = [SEEDBED, "build", *args]
    return Path(os.environ.get(variable) or subprocess.check_output(argv, text=True, **options).strip()).resolve()


def larkspur():
    return compile_build("LARKSPUR", "--package", "larkspur")


def sigp():
    return compile_build("SIGP", "--package", "sigp-discv5")


def stage():
    """A copy of the project, which depends on this checkout."""
    os.environ["CARGO_TARGET_DIR"] = str(Path(os.environ.get("CARGO_TARGET_DIR", "target/cases")).resolve())
    project = shutil.copytree(Path(__file__).parent / "project", WORK / "project")
    shutil.copy(ROOT / "Cargo.lock", project)
    (project / "src").mkdir()
    (project / "src/lib.rs").touch()
    manifest = project / "Cargo.toml"
    manifest.write_text(manifest.read_text().replace("@CHECKOUT@", str(ROOT)))
    return project


def admitted():
    return compile_build("ADMITTED", "--test", "scenarios", cwd=stage())


def run(build, scenario, *args, **settings):
    sets = [word for name, value in settings.items() for word in ("--set", f"{name}={value}")]
    out = tempfile.mkdtemp(dir=WORK)
    done = Command("run", scenario, "--build", build, "--jobs", os.environ.get("JOBS", 2), "--out", out, *args, *sets)
    done.out = Path(out)
    return done


def timeline(file, name="shrunk"):
    """What the viewer's page holds under that tab."""
    Command("view", file, "--out", WORK / "page.html").expect(0)
    data = re.search(r'id="timelines">(.*?)</script>', (WORK / "page.html").read_text(), re.S)[1]
    return next(it for it in json.loads(data) if it["name"] == name)


def judge_by_the_list(scenario, seed, *args, **settings):
    """A run of the unchanged `discv5` crate has only known defects, so the crate's list must make it green."""
    done = run(sigp(), scenario, "--seed", seed, "--fail-fast", "--known", "suites/sigp-discv5.toml", *args, **settings)
    unlisted = [f"{row['id']} ({row['cause']})" for row in done.expect(0, 100).rows("group") if not row["known"]]
    judge(done.status == 0, f"the list lacks {', '.join(unlisted)}")
