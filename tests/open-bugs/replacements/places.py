"""Adds to common.py: a host name for each start (in a UTS namespace of its own), and release 0.6.0, which OLD names."""
import common
from common import *

NEW, OLD = SEEDBED, os.environ.get("OLD")


def release(program):
    """Every later start and call uses this program."""
    common.SEEDBED = program


def start_as(machine, host):
    with open(machine.log, "a") as log:
        print(f"coordinator {machine.id}: starting", file=log, flush=True)
        script = "import os, socket, sys; socket.sethostname(sys.argv[1]); os.execv(sys.argv[2], sys.argv[2:])"
        argv = ["unshare", "-u", sys.executable, "-c", script, host, common.SEEDBED, "coordinator", machine.file]
        machine.process = subprocess.Popen(argv, stdout=log, stderr=log, cwd=TMP)
    children.append(machine.process)
    return machine


def run(*args):
    done = subprocess.run([common.SEEDBED, *map(str, args)], capture_output=True, text=True, timeout=90, cwd=TMP)
    print(f"  {' '.join(map(str, args[:2]))} gives {done.returncode}: {(done.stdout + done.stderr).strip()[:400]}")
    return done.returncode


def only_the_successor_has_a_sweep(cluster, mesh, new_two):
    """2 is stopped. It is replaced at its address. While 3 is cut off, 1 and the new 2 save a sweep."""
    one, _, three = cluster.first
    assert until(lambda: cluster.serves(one, new_two, three), 60), cluster.show()
    mesh.cut([three], [one, new_two])
    assert until(lambda: cluster.serves(one, new_two), 60), cluster.show()
    sweep = cluster.sweep(one, new_two)
    assert sweep
    return sweep
