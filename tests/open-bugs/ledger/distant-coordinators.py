#!/usr/bin/env python3
"""UG5. Coordinators with a round trip of 2.5 s between them should serve.

In the control it is 1 s. In both it is short at first, and grows while they run.
"""
import queue
import threading

from common import *

one_way = 0.0


def background(work, *arguments):
    def quietly():
        try:
            work(*arguments)
        except OSError:
            pass

    threading.Thread(target=quietly, daemon=True).start()


def carry(source, sink):
    def deliver():
        for due, data in iter(travelling.get, None):
            time.sleep(max(0, due - time.monotonic()))
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)

    travelling = queue.SimpleQueue()
    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    background(deliver)
    try:
        while data := source.recv(1 << 16):
            travelling.put((time.monotonic() + one_way, data))
    finally:
        travelling.put(None)


def distant_way_to(port):
    def connect(caller):
        time.sleep(2 * one_way)
        called = socket.create_connection(("127.0.0.1", port))
        background(carry, caller, called)
        carry(called, caller)

    def accept():
        while True:
            background(connect, listener.accept()[0])

    listener = socket.create_server(("127.0.0.1", 0))
    background(accept)
    return f"127.0.0.1:{listener.getsockname()[1]}"


def trial(is_control):
    global one_way
    cluster, one_way = Cluster(3), 0.0
    ports = re.findall(r'"127.0.0.1:(\d+)"', (cluster.directory / "client.toml").read_text())
    ways = json.dumps([distant_way_to(int(port)) for port in ports])
    for file in cluster.directory.glob("coordinator-*.toml"):
        file.write_text(re.sub(r"(?s)coordinators = \[.*?\]", f"coordinators = {ways}", file.read_text(), count=1))
    cluster.start()
    sweep = cluster.submit(1)
    one_way = 0.5 if is_control else 1.25
    time.sleep(3)
    is_served = until(lambda: cluster.call("cancel", sweep, seconds=20)[0] == 0, 120)
    cluster.show()
    return is_served


judge(trial, 300)
