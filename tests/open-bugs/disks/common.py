"""What these cases share: local processes and small disks, which end with the script.

A case exits 0 when the behaviour is right, 1 when it is wrong, and 2 when its control or set-up fails.
SEEDBED names the command. BUILDS may name a folder with ready builds of `canaries` and `larkspur`. KEEP=1 keeps the files.
"""
import atexit, ctypes, fcntl, json, os, random, re, shutil, signal, socket, struct, subprocess, sys, tempfile, threading, time, traceback
from pathlib import Path

SEEDBED = str(Path(os.environ.get("SEEDBED", "target/release/seedbed")).resolve())
HOST = f"127.{random.randrange(128, 192)}.{random.randrange(256)}.1"
TMP = Path(tempfile.mkdtemp(prefix="operator-case-"))
TMP.chmod(0o755)
children, mounts, ports = [], [], iter(range(21000, 22000))
sys.stdout.reconfigure(line_buffering=True)


def stop_everything():
    while children:
        child = children.pop()
        child.kill()
        child.wait()


@atexit.register
def clean_up():
    stop_everything()
    while mounts:
        subprocess.run(["umount", "-l", mounts.pop()])
    print(f"The files are in {TMP}") if os.environ.get("KEEP") else shutil.rmtree(TMP, ignore_errors=True)


def set_up_failed(*error):
    traceback.print_exception(*error)
    print("THE SET-UP FAILED")
    clean_up()
    os._exit(2)


def out_of_time(*_):
    raise TimeoutError("the case ran out of time, or was told to stop")


sys.excepthook = set_up_failed
for number in (signal.SIGALRM, signal.SIGTERM):
    signal.signal(number, out_of_time)


def judge(trial, seconds=400):
    """Runs `trial(is_control)` as the control and then with the fault. A trial returns whether all was right. ONLY picks a half."""
    for half in filter(lambda half: os.environ.get("ONLY", half) == half, ("control", "fault")):
        print(f"The {half}:")
        signal.alarm(seconds)
        if not trial(half == "control"):
            print("THE CONTROL FAILED" if half == "control" else "WRONG")
            sys.exit(2 if half == "control" else 1)
        stop_everything()
    print("right")


def own_mounts():
    """Starts the script again in a mount namespace of its own. It needs root."""
    if not os.environ.get("HAS_OWN_MOUNTS"):
        shutil.rmtree(TMP)
        if os.geteuid() or subprocess.run(["unshare", "-m", "true"]).returncode:
            print("THE SET-UP FAILED: this case needs root, and a mount namespace")
            os._exit(2)
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"})


def until(test, seconds, pause=0.2):
    deadline = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < deadline:
        time.sleep(pause)
    return result


def folder():
    path = Path(tempfile.mkdtemp(dir=TMP))
    path.chmod(0o755)
    return path


def build(name):
    if not (TMP / name).exists():
        ready = os.environ.get("BUILDS")
        given = Path(ready, name) if ready else subprocess.check_output([SEEDBED, "build", "-p", name], text=True).strip()
        subprocess.run(["strip", "-g", "-o", TMP / name, given], check=True)
    return TMP / name


def suite(scenario, seeds, **values):
    values = ", ".join(f"{name} = {json.dumps(value)}" for name, value in values.items())
    path = folder() / "suite.toml"
    path.write_text(f'[[runs]]\nscenario = "{scenario}"\nseeds = {seeds}\nset = {{ {values} }}\n')
    return path


class Call:
    """A command under way."""

    def __init__(self, *words, seedbed=SEEDBED, prefix=()):
        self.began, self.rows, self.errors = time.monotonic(), [], folder() / "stderr"
        argv = [*map(str, prefix), seedbed, *map(str, words), "--json"]
        self.process = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=self.errors.open("w"), text=True, cwd=self.errors.parent)
        children.append(self.process)
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self):
        for line in self.process.stdout:
            if line.endswith("\n"):
                self.rows.append(json.loads(line))

    def end(self, seconds=120):
        """Its status is None if it had to be killed."""
        try:
            self.status = self.process.wait(seconds)
        except subprocess.TimeoutExpired:
            self.status = None
            self.process.kill()
        self.reader.join(5)
        self.took = time.monotonic() - self.began
        return self

    @property
    def said(self):
        return self.errors.read_text(errors="replace").strip()

    def of(self, kind):
        return [row for row in list(self.rows) if row["type"] == kind]


def addresses(size):
    return ",".join(f"{HOST}:{next(ports)}" for _ in range(size))


class Cluster:
    def __init__(self, size=3, seedbed=SEEDBED, backup=None, **settings):
        self.directory, self.ids, self.running, self.seedbed = folder() / "cluster", range(1, size + 1), {}, seedbed
        self.data = {id: self.directory / f"coordinator-{id}" for id in self.ids}
        words = ["restore", backup] if backup else ["init"]
        self.made = Call("cluster", *words, self.directory, "--coordinators", addresses(size), seedbed=seedbed).end()
        assert self.made.status == 0, self.made.said
        self.set(**settings)

    def set(self, *ids, **settings):
        for id in ids or self.ids:
            text = self.file(id).read_text()
            for key, value in settings.items():
                text = re.sub(rf"(?m)^{key} = .*\n", "", text).replace("[ledger]\n", f"[ledger]\n{key} = {value}\n")
            self.file(id).write_text(text)

    def file(self, id):
        return self.directory / f"coordinator-{id}.toml"

    def log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def spawn(self, name, *words):
        with open(self.directory / f"{name}.log", "a") as log:
            self.running[name] = subprocess.Popen(list(map(str, words)), stdout=log, stderr=log, cwd=TMP)
        children.append(self.running[name])
        return self.running[name]

    def start(self, *ids, prefix=()):
        for id in ids or self.ids:
            self.spawn(id, *prefix, self.seedbed, "coordinator", self.file(id), "--data", self.data[id])

    def up(self):
        self.start()
        assert until(self.is_whole, 90), "the cluster did not start"
        return self

    def worker(self, name, slots=1, data=None, seedbed=None):
        """A worker with a host name of its own, if this is root."""
        named = ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', name] * (os.geteuid() == 0)
        file, data = self.directory / "worker.toml", data or self.directory / name
        return self.spawn(name, *named, seedbed or self.seedbed, "worker", file, "--slots", slots, "--data", data)

    def kill(self, *names, how=signal.SIGKILL):
        for name in names or list(self.running):
            self.running[name].send_signal(how)
            self.running.pop(name).wait()

    def call(self, *words, seedbed=None, **options):
        return Call(*words, "--cluster", self.directory / "client.toml", seedbed=seedbed or self.seedbed, **options)

    def status(self):
        return self.call("cluster", "status").end().of("coordinator")

    def is_whole(self):
        phases = [str((row.get("ledger") or {}).get("phase")) for row in self.status()]
        return sum("Leading" in it or "Following" in it for it in phases) == len(self.ids)

    def leader(self):
        return until(lambda: next((row["id"] for row in self.status() if row["leading"]), None), 30)

    def sweeps(self):
        return self.call("sweeps").end().of("sweep")

    def verdicts(self, id):
        return sorted(json.dumps(row, sort_keys=True) for row in self.call("verdicts", id).end().of("verdict"))


class Disk:
    """ext4 on a loop device. Call `own_mounts` first."""

    def __init__(self, mib, may_rot=False):
        self.root = folder()
        image = f"{self.root}.img"
        subprocess.run(["truncate", "-s", f"{mib}M", image], check=True)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-b", "4096", "-J", "size=8", "-N", "4096", image], check=True)
        if may_rot:
            self.medium = Medium(image)
            image = self.medium.path
        subprocess.run(["mount", "-o", "loop,noinit_itable" + ",data=journal" * may_rot, image, self.root], check=True)
        mounts.append(self.root)
        self.root.chmod(0o755)

    def free_mib(self):
        disk = os.statvfs(self.root)
        return disk.f_bavail * disk.f_frsize / (1 << 20)

    def fill(self, left_mib=0):
        """Another program takes all but this much."""
        with open(self.root / "filler", "ab") as file:
            try:
                os.posix_fallocate(file.fileno(), file.tell(), int((self.free_mib() - left_mib) * (1 << 20)))
            except OSError:
                pass

    def unfill(self):
        (self.root / "filler").unlink()

    def evict(self):
        """Drops its files' idle pages from the page cache, as a lack of memory does."""
        for path in filter(Path.is_file, self.root.rglob("*")):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def rot(self, path, offset):
        """The 4 KiB block that holds this byte of the file cannot be read until it is written again: a bad sector."""
        subprocess.run(["sync", "-f", self.root], check=True)
        with open(path, "rb") as file:
            block = struct.unpack("i", fcntl.ioctl(file, 1, struct.pack("i", offset // 4096)))[0]  # FIBMAP
        assert block
        self.medium.bad.write_text(str(block))


class Medium:
    """A disk's image behind FUSE. The block whose number is in the file `bad` gives EIO."""

    def __init__(self, image):
        self.path, self.bad = Path(f"{image}.medium"), Path(f"{image}.bad")
        self.path.touch()
        self.bad.touch()
        fuse = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={fuse},rootmode=100000,user_id=0,group_id=0,allow_other".encode()
        assert ctypes.CDLL(None).mount(b"medium", bytes(self.path), b"fuse", 0, options) == 0
        mounts.append(self.path)
        server = subprocess.Popen([sys.executable, Path(__file__).with_name("medium.py"), str(fuse), image, self.bad], pass_fds=[fuse])
        atexit.register(lambda: (clean_up(), server.kill()))
        os.close(fuse)


def descendants(pid):
    pairs = [[*map(int, line.split())] for line in subprocess.check_output(["ps", "-eo", "pid=,ppid="], text=True).splitlines()]
    found = [pid]
    for parent in found:
        found += [child for child, its_parent in pairs if its_parent == parent]
    return found[1:]


def page_out(worker):
    """Has the kernel reclaim the pages of the builds that this worker runs, as a lack of memory does."""
    for pid in descendants(worker.pid):
        try:
            lines, handle = Path(f"/proc/{pid}/maps").read_text().splitlines(), os.pidfd_open(pid)
        except OSError:
            continue
        for line in filter(lambda line: line.endswith(".build"), lines):
            start, end = (int(it, 16) for it in line.split()[0].split("-"))
            ctypes.CDLL(None).syscall(440, handle, (ctypes.c_ulong * 2)(start, end - start), ctypes.c_ulong(1), 21, 0)  # MADV_PAGEOUT
        os.close(handle)
