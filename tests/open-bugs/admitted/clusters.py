"""The ledger's clusters and small disks, for the scripts here."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "ledger"))
from common import *


def on_a_small_disk(mib):
    """A running coordinator, whose data has a disk of its own."""
    cluster = Cluster(1)
    files = {file: file.read_bytes() for file in cluster.data(1).iterdir()}
    small_disk(cluster.data(1), mib)
    for file, contents in files.items():
        file.write_bytes(contents)
    cluster.start()
    assert until(cluster.serves, 60)
    return cluster


def fill(directory):
    """Takes all the room that is free there."""
    with open(directory / "filler", "ab", buffering=0) as file:
        try:
            while True:
                file.write(bytes(1 << 20))
        except OSError:
            pass
