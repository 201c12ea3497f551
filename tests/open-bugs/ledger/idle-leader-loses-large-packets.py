#!/usr/bin/env python3
"""BZ5. All links of an idle leader lose every large packet. A sweep with a new build should still be accepted.

In the control they are a follower's links.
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
    while data := source.recv(1 << 16):
        is_stuck |= link in narrow and len(data) > 3000
        if not is_stuck:
            sink.sendall(data)
    sink.shutdown(socket.SHUT_RDWR)


def way(link, port):
    def connect(caller):
        called = socket.create_connection(("127.0.0.1", port))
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
    cluster = Cluster(3)
    for id in cluster.ids:
        file = cluster.directory / f"coordinator-{id}.toml"
        give_links(id, file)
    give_links("client", cluster.directory / "client.toml")
    build = canaries()
    cluster.start()
    assert until(cluster.serves, 30)
    leader = cluster.leader()
    bad = leader % 3 + 1 if is_control else leader
    narrow.update(link for other in [*cluster.ids, "client"] for link in ((bad, other), (other, bad)))
    began = time.monotonic()
    code = cluster.call("sweep", suite(1), "--build", build, "--detach", seconds=int(os.environ.get("PATIENCE", 75)))[0]
    print(f"  Coordinator {bad} has the bad links. After {time.monotonic() - began:.0f} s `sweep` exits {code}")
    cluster.show()
    return code == 0


judge(trial, 300)
