#!/usr/bin/env python3
"""BW2. Of five coordinators, one is dead, and the leader's links to two others lose every large packet. The three living
followers have sound links among them, so one of them should take over.

In the control that one is paused instead of dead.
"""
import threading

from common import *

# The links, as (caller, coordinator), that carry no large packet, as when a path's MTU is wrong.
narrow = set()


def background(work, *arguments):
    def quietly():
        try:
            work(*arguments)
        except OSError:
            pass

    threading.Thread(target=quietly, daemon=True).start()


def carry(link, source, sink):
    """TCP delivers nothing behind a packet that is always lost."""
    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    is_stuck = False
    try:
        while data := source.recv(1 << 16):
            is_stuck |= link in narrow and len(data) > 3000
            if not is_stuck:
                sink.sendall(data)
    finally:
        sink.shutdown(socket.SHUT_RDWR)


def way(link, port):
    def connect(caller):
        try:
            called = socket.create_connection(("127.0.0.1", port))
        except OSError:
            return caller.close()
        background(carry, link, caller, called)
        carry(link, called, caller)

    def accept():
        while True:
            background(connect, listener.accept()[0])

    listener = socket.create_server(("127.0.0.1", 0))
    background(accept)
    return f"127.0.0.1:{listener.getsockname()[1]}"


def give_links(caller, file):
    ports = re.findall(r'(?m)^ +"127.0.0.1:(\d+)"', text := file.read_text())
    ways = json.dumps([way((caller, id), int(port)) for id, port in enumerate(ports, 1)])
    file.write_text(re.sub(r"(?s)coordinators = \[.*?\]", f"coordinators = {ways}", text, count=1))


def trial(is_control):
    narrow.clear()
    cluster = Cluster(5)
    for id in cluster.ids:
        give_links(id, cluster.directory / f"coordinator-{id}.toml")
    cluster.start()
    cluster.worker(1)
    assert len(cluster.verdicts(cluster.submit(5), "wait")) == 5 and until(cluster.serves, 30)
    leader = cluster.leader()
    dead, _, *distant = (id for id in cluster.ids if id != leader)
    cluster.running[dead].send_signal(signal.SIGSTOP) if is_control else cluster.kill(dead)
    narrow.update(link for id in distant for link in ((leader, id), (id, leader)))
    code = cluster.call("sweep", suite(200), "--build", another_build("new", 1), "--audit", 0, seconds=75)[0]
    print(f"  A sweep of 200 runs exits {code}")
    cluster.show()
    return code == 0


judge(trial, 240)
