#!/usr/bin/env python3
"""BE1. The workers' link to one follower carries 100 kbit/s. Their links to the leader and the other follower are sound.

A sweep of ten short runs must end. In the control that link carries nothing at all.
"""
from common import *

RATE = int(os.environ.get("RATE", 12500))


def relay(port, rate):
    """A port that leads to `port`, and passes `rate` bytes a second each way."""
    listener = socket.create_server(("127.0.0.1", 0))

    def carry(source, sink):
        try:
            while data := source.recv(rate // 10):
                sink.sendall(data)
                time.sleep(len(data) / rate)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def accept():
        while True:
            ends = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            for way in (ends, ends[::-1]):
                threading.Thread(target=carry, args=way, daemon=True).start()

    if rate:
        threading.Thread(target=accept, daemon=True).start()
    return listener


def trial(is_control):
    cluster = Cluster(3)
    cluster.start()
    assert until(cluster.serves, 30)
    while cluster.leader() == 1:
        cluster.kill(1)
        time.sleep(2)
        cluster.start(1)
        assert until(cluster.serves, 30)
    link = relay(cluster.ports[1], 0 if is_control else RATE)
    file = cluster.directory / "worker.toml"
    file.write_text(file.read_text().replace(f':{cluster.ports[1]}"', f':{link.getsockname()[1]}"'))
    for name in ("one", "two"):
        cluster.spawn(name, SEEDBED, "worker", file, "--slots", 1, "--data", cluster.directory / name)
    sweep, began = cluster.submit(10), time.monotonic()
    code, _, text = cluster.call("wait", sweep, seconds=int(os.environ.get("PATIENCE", 120)))
    print(f"  After {time.monotonic() - began:.0f} s: exit {code}, {len(cluster.verdicts(sweep))} of 10 verdicts")
    cluster.show()
    print("  A worker's log ends:", *cluster.log("one").splitlines()[-3:], sep="\n    ")
    return code == 0


judge(trial, 900)
