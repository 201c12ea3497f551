"""What these cases share: coordinators on "machines" of their own, which end with the script.

A machine is a file, a port and a data directory. A replacement is another machine with the same coordinator's key.
A case exits 0 when the behaviour is right, 1 when it is wrong, and 2 when its control or its set-up fails.
SEEDBED names the command, and BUILD the canaries build. KEEP=1 keeps the logs. ONLY=control or ONLY=fault runs half a case.
"""
import atexit
import fcntl
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

SEEDBED = str(Path(os.environ.get("SEEDBED", "target/release/seedbed")).resolve())
TMP = Path(tempfile.mkdtemp(prefix="ledger-case-"))
children, handed_out = [], set()
# A loopback address of its own, so that cases which run side by side never pick the same port.
HOST = f"127.{random.randrange(64, 128)}.{random.randrange(256)}.1"
# A paused process still gets what is sent on its open connections. After this long its peers have given those up.
SETTLE = 6
os.environ["RUST_BACKTRACE"] = "0"
sys.stdout.reconfigure(line_buffering=True)


def stop_everything():
    while children:
        child = children.pop()
        child.kill()
        child.wait()


@atexit.register
def clean_up():
    stop_everything()
    if os.environ.get("KEEP"):
        print(f"The files are in {TMP}")
    else:
        shutil.rmtree(TMP, ignore_errors=True)


def judge(trial, seconds):
    """Runs `trial(is_control)` as the control and then with the fault, and exits. A trial returns whether all was right."""
    def give_up(*_):
        raise TimeoutError("the case ran out of time, or was told to stop")

    for number in (signal.SIGALRM, signal.SIGTERM):
        signal.signal(number, give_up)
    for half in filter(lambda half: os.environ.get("ONLY", half) == half, ("control", "fault")):
        print(f"The {half}:")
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
            for directory in TMP.glob("tmp*"):
                shutil.rmtree(directory, ignore_errors=True)
    print("right")


def until(test, seconds, pause=0.2):
    deadline = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < deadline:
        time.sleep(pause)
    return result


def free_address():
    while True:
        port = random.randrange(12000, 19000)
        with socket.socket() as probe:
            try:
                probe.bind((HOST, port))
            except OSError:
                continue
        if port not in handed_out:
            handed_out.add(port)
            return f"{HOST}:{port}"


def build():
    """The canaries build, without its debugging information."""
    if not (TMP / "build").exists():
        given = os.environ.get("BUILD") or subprocess.check_output([SEEDBED, "build", "-p", "canaries"], text=True).strip()
        subprocess.run(["strip", "-o", TMP / "build", given], check=True)
    return TMP / "build"


def suite(runs):
    path = TMP / f"suite-{runs}.toml"
    if not path.exists():
        path.write_text(f'[[runs]]\nscenario = "echo"\nseeds = {runs}\nset = {{ nodes = 2, datagrams = 10 }}\n')
    return path


def shim(name, source):
    """A library for LD_PRELOAD."""
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", TMP / f"{name}.so", "-", "-ldl"], input=source, text=True, check=True)
    return str(TMP / f"{name}.so")


def clock_off_by(seconds):
    """The environment of one process whose wall clock is wrong. The machine's clock is left alone."""
    source = """
        #define _GNU_SOURCE
        #include <sys/syscall.h>
        #include <time.h>
        #include <unistd.h>
        int clock_gettime(clockid_t id, struct timespec *now) {
            int result = syscall(SYS_clock_gettime, id, now);
            if (!result && id == CLOCK_REALTIME) now->tv_sec += %d;
            return result;
        }""" % seconds
    return {**os.environ, "LD_PRELOAD": shim(f"clock{seconds}", source)}


def pair(address):
    return HOST, int(address.split(":")[1])


class Proxy:
    """An address that leads to `target`. With no target, calls are closed at once. A change ends its connections."""

    bytes_a_second = float("inf")

    def __init__(self, target):
        self.target, self.address, self.ends, self.lock = target, free_address(), set(), threading.Lock()
        self.listener = socket.create_server(pair(self.address))
        threading.Thread(target=self.accept, daemon=True).start()

    def lead_to(self, target):
        with self.lock:
            if target == self.target:
                return
            self.target, ends = target, list(self.ends)
        for end in ends:
            self.shut(end)

    @staticmethod
    def shut(end):
        try:
            end.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def accept(self):
        while True:
            caller, _ = self.listener.accept()
            threading.Thread(target=self.carry, args=(caller,), daemon=True).start()

    def carry(self, caller):
        target = self.target
        try:
            with caller, socket.create_connection(pair(target or "no:address"), timeout=3) as onward:
                onward.settimeout(None)
                with self.lock:
                    if target != self.target:
                        return
                    self.ends |= {caller, onward}
                back = threading.Thread(target=self.pump, args=(onward, caller), daemon=True)
                back.start()
                self.pump(caller, onward)
                back.join()
                with self.lock:
                    self.ends -= {caller, onward}
        except (OSError, ValueError):
            pass

    def pump(self, source, sink):
        try:
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                sink.sendall(data)
                time.sleep(len(data) / self.bytes_a_second)
        except OSError:
            pass
        self.shut(source)
        self.shut(sink)


def with_addresses(text, addresses):
    listed = ", ".join(f'"{addresses[id]}"' for id in sorted(addresses))
    return re.sub(r"(?s)\ncoordinators = \[.*?\]", f"\ncoordinators = [{listed}]", text)


def put(path, text):
    path.with_suffix(".new").write_text(text)
    path.with_suffix(".new").rename(path)


class Machine:
    def __init__(self, cluster, id, name, address, addresses):
        self.cluster, self.id, self.name, self.address, self.process = cluster, id, name, address, None
        self.file, self.data, self.log = (cluster.directory / f"{name}{end}" for end in (".toml", "-data", ".log"))
        self.list(addresses)

    def list(self, addresses):
        """Changes some of the addresses in its file."""
        self.addresses = {**getattr(self, "addresses", {}), **addresses}
        text = with_addresses((self.cluster.directory / f"coordinator-{self.id}.toml").read_text(), self.addresses)
        text = re.sub(r"(?m)^listen = .*$", f'listen = "{self.address}"', text)
        put(self.file, re.sub(r"(?m)^data = .*$", f'data = "{self.data}"', text))

    def start(self, env=None):
        with open(self.log, "a") as log:
            print(f"coordinator {self.id}: starting", file=log)
        self.process = self.cluster.spawn(self.log, "coordinator", self.file, env=env)
        return self

    def kill(self):
        self.process.kill()
        self.process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)
        states = lambda: [path.read_text().rpartition(") ")[2][0] for path in Path(f"/proc/{self.process.pid}/task").glob("*/stat")]
        for _ in range(500):
            try:
                if set(states()) <= set("TZ"):
                    return
            except OSError:
                pass
            time.sleep(0.01)

    def wake(self):
        self.process.send_signal(signal.SIGCONT)

    def copy_disk(self, name="copy"):
        """Its process must be stopped."""
        copy = self.cluster.directory / f"{self.name}.{name}"
        shutil.rmtree(copy, ignore_errors=True)
        copy.mkdir()
        subprocess.run(["cp", "-a", "--sparse=always", self.data / "ledger", copy], check=True)
        return copy

    def put_disk(self, copy=None):
        """An old copy, or else an empty disk."""
        shutil.rmtree(self.data, ignore_errors=True)
        if copy:
            subprocess.run(["cp", "-a", "--sparse=always", copy, self.data], check=True)

    def said(self):
        """Its latest word on itself."""
        lines = self.log.read_text().strip().splitlines() or [""]
        if self.process.poll() is not None:
            return f"exited with {self.process.returncode}: {lines[-1]}"
        return ([""] + re.findall(rf"(?m)coordinator {self.id}: (.*)$", "\n".join(lines)))[-1]


class Cluster:
    def __init__(self, size, **settings):
        self.ids, self.directory = range(1, size + 1), Path(tempfile.mkdtemp(dir=TMP)) / "cluster"
        self.addresses = {id: free_address() for id in self.ids}
        init = [SEEDBED, "cluster", "init", self.directory, "--coordinators", ",".join(self.addresses.values())]
        subprocess.run(init, check=True, capture_output=True)
        self.first, self.all, self.made = [], [], 0
        for id in self.ids:
            file = self.directory / f"coordinator-{id}.toml"
            for key, value in settings.items():
                file.write_text(re.sub(rf"(?m)^{key} = .*$", f"{key} = {value}", file.read_text()))
            self.first.append(self.machine(id, f"first-{id}", self.addresses[id]))
            (self.directory / f"coordinator-{id}").rename(self.first[-1].data)

    def machine(self, id, name, address=None, addresses={}):
        """A machine with an empty disk, and the file that `cluster init` wrote, apart from `addresses` and its own."""
        address = address or free_address()
        self.all.append(Machine(self, id, name, address, {**self.addresses, **addresses, id: address}))
        return self.all[-1]

    def new_key(self, id, *told):
        """With REVOKE=1, gives a coordinator a new key before it is replaced, and writes that into the files of `told`."""
        if os.environ.get("REVOKE"):
            revoke = [SEEDBED, "cluster", "revoke", self.directory, self.directory / f"coordinator-{id}.toml"]
            subprocess.run(revoke, check=True, capture_output=True)
            for machine in told:
                machine.list({})

    def spawn(self, log, *args, env=None):
        with open(log, "a") as file:
            children.append(subprocess.Popen([SEEDBED, *map(str, args)], stdout=file, stderr=file, env=env, cwd=TMP))
        return children[-1]

    def file(self, kind, machines):
        """A client's or a worker's file that leads to these machines, and to no other."""
        self.made += 1
        path = self.directory / f"{kind}-{self.made}-{threading.get_ident()}.toml"
        addresses = {id: self.nowhere(id) for id in self.ids} | {machine.id: machine.address for machine in machines}
        put(path, with_addresses((self.directory / f"{kind}.toml").read_text(), addresses))
        return path

    def nowhere(self, id):
        """An address that is ours, and refuses every call."""
        held = self.__dict__.setdefault("held", {})
        if id not in held:
            held[id] = socket.socket()
            held[id].bind(pair(free_address()))
        return "%s:%d" % held[id].getsockname()

    def call(self, machines, *args, seconds=30):
        """The exit status, the rows and the text."""
        argv = [SEEDBED, *map(str, args), "--cluster", self.file("client", machines), "--json"]
        try:
            done = subprocess.run(argv, capture_output=True, text=True, timeout=seconds, cwd=TMP)
        except subprocess.TimeoutExpired:
            return None, [], f"no answer in {seconds} s"
        return done.returncode, [json.loads(line) for line in done.stdout.splitlines()], done.stderr.strip()

    def serves(self, *machines):
        states = [machine.said() for machine in machines]
        return all(said.startswith(("leading", "following")) for said in states) and self.call(machines, "sweeps", seconds=5)[0] == 0

    def up(self, *machines):
        for machine in machines:
            machine.start()
        assert until(lambda: self.serves(*machines), 60), self.show()

    def retired(self, *machines):
        return any((row.get("ledger") or {}).get("retired") or row.get("retired") for row in self.call(machines, "cluster", "status")[1])

    def sweep(self, *machines, runs=5, seconds=60):
        """Runs a sweep on a worker of its own. Returns its id and its verdicts if it is green, and else None."""
        file = self.file("worker", machines)
        worker = self.spawn(self.directory / "worker.log", "worker", file, "--slots", 1, "--data", self.directory / "worker-data")
        code, rows, text = self.call(machines, "sweep", suite(runs), "--build", build(), "--audit", 0, seconds=seconds)
        worker.kill()
        worker.wait()
        if code != 0:
            print(f"  a sweep gave {code}: {text[-200:]}")
            return None
        id = next(row["sweep"] for row in rows if "sweep" in row)
        verdicts = self.verdicts(machines, id)[1]
        assert len(verdicts) == runs
        print(f"  sweep {id} is green, with {runs} verdicts")
        return id, verdicts

    def verdicts(self, machines, id, seconds=15):
        code, rows, text = self.call(machines, "verdicts", id, seconds=seconds)
        return code, sorted(json.dumps(row, sort_keys=True) for row in rows if row["type"] == "verdict"), text

    def denies(self, machines, sweep, seconds=15):
        """Whether a leader answers without the sweep's verdicts. A stall is no denial."""
        code, verdicts, text = self.verdicts(machines, sweep[0], seconds)
        print(f"  `verdicts {sweep[0]}` gives {code}, with {len(verdicts)} verdicts: {(text.splitlines() or [''])[-1][:150]}")
        return verdicts != sweep[1] and (code == 0 or "no sweep" in text or "no such sweep" in text)

    def show(self):
        for machine in filter(lambda machine: machine.process, self.all):
            print(f"    {machine.name}: {machine.said()[:220]}")


class Mesh:
    """A proxy for each machine's calls to each other coordinator, so that any link can be cut."""

    def __init__(self, cluster):
        self.cluster, self.links, self.at = cluster, {}, {machine.id: machine for machine in cluster.first}
        for machine in cluster.first:
            self.add(machine)
        self.join(*cluster.first)

    def add(self, machine):
        """It begins cut off from all."""
        self.links[machine] = {id: Proxy(None) for id in self.cluster.ids if id != machine.id}
        machine.list({id: link.address for id, link in self.links[machine].items()})
        return machine

    def join(self, *machines):
        """These reach each other at their coordinators' addresses."""
        for caller in machines:
            for called in machines:
                if caller.id != called.id:
                    self.links[caller][called.id].lead_to(called.address)

    def cut(self, these, those):
        for one in these:
            for other in those:
                for caller, called in ((one, other), (other, one)):
                    link = self.links[caller].get(called.id)
                    if link and link.target == called.address:
                        link.lead_to(None)


def slow_disk(flag, seconds):
    """The environment of a process whose syncs take this long while the file `flag` exists."""
    source = """
        #define _GNU_SOURCE
        #include <sys/syscall.h>
        #include <unistd.h>
        static void dawdle(void) { if (!access("%s", F_OK)) usleep(%d); }
        int fsync(int file) { dawdle(); return syscall(SYS_fsync, file); }
        int fdatasync(int file) { dawdle(); return syscall(SYS_fdatasync, file); }
        """ % (flag, seconds * 1e6)
    return {**os.environ, "LD_PRELOAD": shim(f"slow-{len(children)}-{random.getrandbits(32)}", source)}


def own_mounts():
    """Starts the script again in a mount namespace of its own. Loop devices need root."""
    if not os.environ.get("HAS_OWN_MOUNTS"):
        clean_up()
        if os.geteuid() or subprocess.run(["unshare", "-m", "true"]).returncode:
            print("THE SET-UP FAILED: this case needs root, and a mount namespace")
            os._exit(2)
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"})


class Ext4:
    """Puts a machine's data directory on an image, whose power can be cut."""

    def __init__(self, machine):
        self.machine, self.root = machine, machine.cluster.directory / f"{machine.name}-disk"
        self.image = f"{self.root}.img"
        self.root.mkdir()
        subprocess.run(["truncate", "-s", "1500M", self.image], check=True)
        subprocess.run(["mkfs.ext4", "-q", "-J", "size=8", "-N", "4096", self.image], check=True)
        self.mount()
        atexit.register(subprocess.run, ["umount", "-l", self.root])
        machine.data = Path(shutil.move(machine.data, self.root / "data"))
        machine.list({})
        subprocess.run(["sync", "-f", self.root], check=True)

    def mount(self):
        subprocess.run(["mount", "-o", "loop,noinit_itable", self.image, self.root], check=True)

    def cut_power(self):
        """Kills the process. What it had not synced, and the kernel has not yet written, is gone."""
        self.machine.pause()
        root = os.open(self.root, os.O_RDONLY)
        fcntl.ioctl(root, 0x8004587D, (2).to_bytes(4, sys.byteorder))  # EXT4_IOC_SHUTDOWN, with nothing flushed
        os.close(root)
        self.machine.kill()
        subprocess.run(["umount", self.root], check=True)
        self.mount()
