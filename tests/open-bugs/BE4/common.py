"""What these cases share: a cluster of local processes that ends with the script.

A case exits 0 when the behaviour is right, 1 when it is wrong, and 2 when its control or its set-up fails.
SEEDBED names the command, and BUILD the canaries build. KEEP=1 keeps the logs and the data.
ONLY=control or ONLY=fault runs half of a case.
"""
import atexit
import fcntl
import json
import os
import queue
import random
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

sys.stdout.reconfigure(line_buffering=True)
SEEDBED = str(Path(os.environ.get("SEEDBED", "target/release/seedbed")).resolve())
TMP = Path(tempfile.mkdtemp(prefix="storage-case-"))
children, mounts = [], []
os.environ["RUST_BACKTRACE"] = "0"


def stop_everything():
    while children:
        child = children.pop()
        child.kill()
        child.wait()
    while mounts:
        subprocess.run(["umount", "-l", mounts.pop()])


@atexit.register
def clean_up():
    stop_everything()
    if os.environ.get("KEEP"):
        print(f"The files are in {TMP}")
    else:
        shutil.rmtree(TMP, ignore_errors=True)


def judge(trial, seconds):
    """Runs `trial(is_control)` as the control and then with the fault, each for at most `seconds`, and exits.

    A trial returns whether the behaviour was right. An exception or a failed `assert` is a failure of the set-up.
    """
    def give_up(*_):
        raise TimeoutError("the case ran out of time, or was told to stop")

    for number in (signal.SIGALRM, signal.SIGTERM):
        signal.signal(number, give_up)
    for half in filter(lambda half: os.environ.get("ONLY", half) == half, ("control", "fault")):
        print(f"The {half}:", flush=True)
        signal.alarm(seconds)
        try:
            is_right = trial(half == "control")
        except Exception:
            traceback.print_exc()
            print("THE SET-UP FAILED")
            sys.exit(2)
        finally:
            signal.alarm(0)
        if not is_right:
            print("THE CONTROL FAILED" if half == "control" else "WRONG")
            sys.exit(2 if half == "control" else 1)
        stop_everything()
        if not os.environ.get("KEEP"):
            for directory in filter(Path.is_dir, list(TMP.iterdir())):
                shutil.rmtree(directory)
    print("right")


def or_give_up(set_up):
    try:
        return set_up()
    except Exception:
        traceback.print_exc()
        print("THE SET-UP FAILED")
        sys.exit(2)


def own_mounts():
    """Starts the script again in a mount namespace of its own, so that it may make small file systems."""
    if not os.environ.get("STORAGE_CASE_MOUNTS"):
        unshare = ["unshare", "-m" if os.geteuid() == 0 else "-rm"]
        if not shutil.which("unshare") or subprocess.run([*unshare, "true"]).returncode:
            print("THE SET-UP FAILED: this case needs a mount namespace")
            sys.exit(2)
        TMP.rmdir()
        os.environ["STORAGE_CASE_MOUNTS"] = "1"
        os.execvp("unshare", [*unshare, sys.executable, *sys.argv])


def small_disk(path, mib):
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs", path], check=True)
    mounts.append(path)


def resize(path, kib):
    subprocess.run(["mount", "-o", f"remount,size={kib}k", path], check=True)


def used_kib(path):
    files = (Path(root, name) for root, _, names in os.walk(path) for name in names)
    total = 0
    for file in files:
        try:
            total += file.stat().st_blocks // 2
        except FileNotFoundError:
            pass
    return total


def shim(source):
    """A library for LD_PRELOAD."""
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", TMP / "shim.so", "-"], input=source, text=True, check=True)
    return str(TMP / "shim.so")


def compiled():
    return os.environ.get("BUILD") or subprocess.check_output([SEEDBED, "build", "-p", "canaries"], text=True).strip()


def canaries():
    """The canaries build, without its debugging information."""
    if not (TMP / "build").exists():
        subprocess.run(["strip", "-o", TMP / "build", compiled()], check=True)
    return TMP / "build"


def another_build(name, extra_mib=0):
    """The same program with another digest."""
    path = TMP / f"build-{name}"
    shutil.copy(canaries(), path)
    with open(path, "ab") as file:
        file.write(random.Random(str(name)).randbytes(16 + (extra_mib << 20)))
    return path


def suite(runs):
    path = TMP / f"suite-{runs}.toml"
    path.write_text(f'[[runs]]\nscenario = "echo"\nseeds = {runs}\nset = {{ nodes = 2, datagrams = 10 }}\n')
    return path


def until(test, seconds, pause=0.2):
    deadline = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < deadline:
        time.sleep(pause)
    return result


def free_ports(count):
    ports = []
    while len(ports) < count:
        port = random.randrange(20000, 32000)
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        ports += [port] * (port not in ports)
    return ports


class Cluster:
    def __init__(self, size, name="cluster", host="127.0.0.1", seedbed=SEEDBED, **settings):
        self.seedbed, self.ids, self.running = seedbed, range(1, size + 1), {}
        self.directory = Path(tempfile.mkdtemp(prefix=f"{name}-", dir=TMP)) / name
        self.ports = dict(zip(self.ids, free_ports(size)))
        addresses = ",".join(f"{host}:{port}" for port in self.ports.values())
        subprocess.run([seedbed, "cluster", "init", self.directory, "--coordinators", addresses], check=True, capture_output=True)
        self.set(**settings)

    def set(self, **settings):
        for id in self.ids:
            file = self.directory / f"coordinator-{id}.toml"
            for key, value in settings.items():
                file.write_text(re.sub(rf"(?m)^{key} = .*$", f"{key} = {value}", file.read_text()))

    def route(self, file, host_of):
        """Makes a configuration file reach each coordinator at `host_of(id)`."""
        addresses, file = json.dumps([f"{host_of(id)}:{port}" for id, port in self.ports.items()]), self.directory / file
        file.write_text(re.sub(r"(?s)coordinators = \[.*?\]", f"coordinators = {addresses}", file.read_text(), count=1))

    def data(self, id):
        return self.directory / f"coordinator-{id}"

    def give_disks(self, *mibs):
        """Puts each coordinator's founding directory on a file system of its own."""
        for id, mib in zip(self.ids, mibs):
            files = {file: file.read_bytes() for file in self.data(id).iterdir()}
            small_disk(self.data(id), mib)
            for file, contents in files.items():
                file.write_bytes(contents)

    def free_mib(self):
        return [shutil.disk_usage(self.data(id)).free >> 20 for id in self.ids]

    def log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def spawn(self, name, *argv, **options):
        with open(self.directory / f"{name}.log", "a") as log:
            self.running[name] = subprocess.Popen(list(map(str, argv)), stdout=log, stderr=log, **options)
        children.append(self.running[name])
        return self.running[name]

    def start(self, *ids, prefix=(), **options):
        for id in ids or self.ids:
            self.spawn(id, *prefix, self.seedbed, "coordinator", self.directory / f"coordinator-{id}.toml", **options)

    def start_with(self, library, *ids):
        """Starts coordinators with a shim. Each finds the name of its own `flag` in FLAG."""
        for id in ids or self.ids:
            self.start(id, env={**os.environ, "LD_PRELOAD": library, "FLAG": str(self.flag(id))})

    def flag(self, id):
        return self.directory / f"flag-{id}"

    def ended(self):
        """The coordinators that have ended by themselves, and their statuses."""
        return {id: self.running[id].returncode for id in self.ids if id in self.running and self.running[id].poll() is not None}

    def worker(self, slots=2):
        self.spawn("worker", self.seedbed, "worker", self.directory / "worker.toml", "--slots", slots)

    def kill(self, *names):
        for name in names:
            self.running[name].kill()
        for name in names:
            self.running.pop(name).wait()

    def empty(self, id):
        shutil.rmtree(self.data(id))

    def argv(self, *args):
        return [self.seedbed, *map(str, args), "--cluster", str(self.directory / "client.toml")]

    def call(self, *args, seconds=60):
        """The exit status, the rows and the text."""
        try:
            done = subprocess.run([*self.argv(*args), "--json"], capture_output=True, text=True, timeout=seconds, cwd=TMP)
        except subprocess.TimeoutExpired:
            return None, [], f"no answer in {seconds} s"
        return done.returncode, [json.loads(line) for line in done.stdout.splitlines()], done.stderr.strip()

    def submit(self, runs, build=None, *args, seconds=60):
        code, rows, text = self.call("sweep", suite(runs), "--build", build or canaries(), "--audit", 0, "--detach", *args, seconds=seconds)
        assert code == 0, text
        return rows[0]["sweep"]

    def verdicts(self, sweep, command="verdicts", seconds=60):
        return [row for row in self.call(command, sweep, seconds=seconds)[1] if row["type"] == "verdict"]

    def status(self):
        """What each coordinator says."""
        text = subprocess.run(self.argv("cluster", "status"), capture_output=True, text=True).stderr
        return {int(id): said for id, said in re.findall(r"(?m)^\S+ coordinator (\d+)\W+(.*)$", text)}

    def applied(self):
        return max(row["ledger"]["applied"] for row in self.call("cluster", "status")[1] if row.get("ledger"))

    def serves(self, *ids):
        status = self.status()
        return all(status.get(id, "").startswith(("leading", "following")) for id in ids or self.ids)

    def leader(self, seconds=30):
        return until(lambda: next((id for id, said in self.status().items() if said.startswith("leading")), None), seconds)

    def show(self):
        for id, said in self.status().items():
            print(f"    coordinator {id}: {said[:150]}")
