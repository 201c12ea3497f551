#!/usr/bin/env python3
"""BE7. A coordinator runs as `nobody`, and may read root's file by an access list (`setfacl -m u:nobody:r`). A key is revoked.

`revoke` must refuse, or the key must stop working and the file's group must gain nothing. In the control it reads by its group. Needs root.
"""
from common import *

NOBODY, STAFF = 65534, 50


def trial(is_control):
    cluster = Cluster(1)
    file, key = cluster.directory / "coordinator-1.toml", cluster.directory / "client.toml"
    for directory in (TMP, cluster.directory.parent, cluster.directory):
        directory.chmod(0o755)
    subprocess.run(["chown", "-R", str(NOBODY), cluster.data(1)], check=True)
    os.chown(file, 0, NOBODY if is_control else STAFF)
    if is_control:
        file.chmod(0o640)
    else:
        entries = [(1, 6, -1), (2, 4, NOBODY), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
        os.setxattr(file, "system.posix_acl_access", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *it) for it in entries))
    staff_reads = lambda: not subprocess.run(["test", "-r", file], user=NOBODY - 1, group=STAFF, extra_groups=[]).returncode
    cluster.seedbed = shutil.copy(SEEDBED, cluster.directory)
    cluster.start(user=NOBODY, group=NOBODY, extra_groups=[])
    assert until(cluster.serves, 30) and not staff_reads()
    code = subprocess.run([SEEDBED, "cluster", "revoke", cluster.directory, key]).returncode
    is_refused = until(lambda: cluster.call("sweeps")[0] != 0, 15, 1)
    print(f"  revoke exits {code}. The key is refused: {is_refused}. The group can read the private key: {staff_reads()}")
    print("  The coordinator's log ends:", cluster.log(1).splitlines()[-1])
    return (code != 0 or is_refused) and not staff_reads()


judge(trial, 120)
