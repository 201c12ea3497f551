#!/usr/bin/env python3
"""BW1. One follower's links are slow while a build is stored, and a spell of delay follows. Then every link is sound again,
and the other follower dies. The two that are left should serve.

In the control the delay is too short for Raft to be started again.
"""
import queue
import threading

from common import *

one_way, slow = 0.0, None
SLOW_BYTES_PER_SECOND = 10_000


def background(work, *arguments):
    def quietly():
        try:
            work(*arguments)
        except OSError:
            pass

    threading.Thread(target=quietly, daemon=True).start()


def carry(source, sink, to):
    def deliver():
        try:
            for due, data in iter(travelling.get, None):
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
        finally:
            sink.shutdown(socket.SHUT_RDWR)

    travelling = queue.SimpleQueue()
    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    background(deliver)
    try:
        while data := source.recv(1400 if to == slow else 1 << 16):
            travelling.put((time.monotonic() + one_way, data))
            if to == slow:
                time.sleep(len(data) / SLOW_BYTES_PER_SECOND)
    finally:
        travelling.put(None)


def way_to(id, port):
    def connect(caller):
        called = socket.create_connection(("127.0.0.1", port))
        background(carry, caller, called, id)
        carry(called, caller, 0)

    def accept():
        while True:
            background(connect, listener.accept()[0])

    listener = socket.create_server(("127.0.0.1", 0))
    background(accept)
    return f"127.0.0.1:{listener.getsockname()[1]}"


def trial(is_control):
    global one_way, slow
    one_way, slow = 0.17, None
    cluster = Cluster(3, log_kib=4096)
    ports = re.findall(r'"127.0.0.1:(\d+)"', (cluster.directory / "client.toml").read_text())
    ways = json.dumps([way_to(id, int(port)) for id, port in enumerate(ports, 1)])
    for file in cluster.directory.glob("coordinator-*.toml"):
        file.write_text(re.sub(r"(?s)coordinators = \[.*?\]", f"coordinators = {ways}", file.read_text(), count=1))
    build = another_build("large", 16)
    cluster.start()
    assert until(cluster.serves, 30)
    leader = cluster.leader()
    slow, other = (id for id in cluster.ids if id != leader)
    cluster.submit(1, build)
    one_way = one_way if is_control else 0.0
    has_restarted = until(lambda: "changing the timeouts" in cluster.log(leader), 15 if is_control else 30, pause=0.05)
    assert bool(has_restarted) != is_control
    cluster.kill(other)
    one_way, slow = 0.0, None
    write = lambda: cluster.call("sweep", suite(2), "--build", build, "--detach", "--key", "later", seconds=20)[0] == 0
    is_served = until(write, 60)
    print(f"  A sweep is {'accepted' if is_served else 'not accepted in 60 s'}, and `sweeps` exits {cluster.call('sweeps', seconds=15)[0]}")
    cluster.show()
    return is_served


judge(trial, 240)
