#!/usr/bin/env python3
"""BW3. The round trip between coordinators is 560 ms for 14 s and then 0 for 14 s, by turns. A backup that takes a minute should end.

In the control it is 300 ms instead.
"""
import queue
import threading

from common import *

one_way, slow = 0.0, None
SLOW_BYTES_PER_SECOND = 400_000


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

    travelling = queue.Queue(48)
    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    background(deliver)
    try:
        while data := source.recv(8192 if to == slow else 1 << 16):
            travelling.put((time.monotonic() + one_way * (abs(to) < 9), data))
            if to == slow:
                time.sleep(len(data) / SLOW_BYTES_PER_SECOND)
    finally:
        travelling.put(None)


def way_to(id, port):
    def connect(caller):
        called = socket.create_connection(("127.0.0.1", port))
        background(carry, caller, called, id)
        carry(called, caller, -id)

    def accept():
        while True:
            background(connect, listener.accept()[0])

    listener = socket.create_server(("127.0.0.1", 0))
    background(accept)
    return f"127.0.0.1:{listener.getsockname()[1]}"


def trial(is_control):
    global one_way, slow
    one_way, slow = 0.0, None
    cluster = Cluster(3)
    ports = re.findall(r'"127.0.0.1:(\d+)"', (cluster.directory / "client.toml").read_text())
    for file in [*cluster.directory.glob("coordinator-*.toml"), cluster.directory / "client.toml"]:
        ways = json.dumps([way_to(9 if file.stem == "client" else id, int(port)) for id, port in enumerate(ports, 1)])
        file.write_text(re.sub(r"(?s)coordinators = \[.*?\]", f"coordinators = {ways}", file.read_text(), count=1))
    cluster.start()
    assert until(cluster.serves, 30)
    cluster.submit(1, another_build("large", 16))
    slow = -9
    backup = cluster.spawn("backup", *cluster.argv("cluster", "backup", cluster.directory / "backup"))
    began = time.time()
    while backup.poll() is None and time.time() - began < 220:
        one_way = 0.0 if one_way else 0.15 if is_control else 0.28
        until(lambda: backup.poll() is not None, 14)
    print(backup.poll(), time.time()-began, cluster.log("backup"), [cluster.log(i).count("changing the time") for i in cluster.ids])
    return backup.poll() == 0


judge(trial, 300)
