#!/usr/bin/env python3
"""K17. Before Linux 6.12, a build should not be able to signal another process of its worker's user.

The older kernel is imitated by giving Landlock's version as 5, and it denies namespaces. The control has the real one, which must be 6 or later.
"""
from common import *

OLDER_LANDLOCK = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/syscall.h>
long syscall(long number, long a, long b, long c, long d, long e, long f) {
    long (*real)(long, ...) = dlsym(RTLD_NEXT, "syscall");
    return number == SYS_landlock_create_ruleset && (int)c == 1 ? 5 : real(number, a, b, c, d, e, f);
}
int unshare(int flags) { return -1; }
"""
USER = {"user": 54321} if os.geteuid() == 0 else {}


def trial(is_control):
    TMP.chmod(0o755)
    command = shutil.copy(SEEDBED, TMP / "seedbed")
    (TMP / "key").write_text("secret")
    children.append(neighbour := subprocess.Popen(["sleep", "60"], **USER))
    environment = {} if is_control else {"LD_PRELOAD": shim(OLDER_LANDLOCK)}
    build = ["/bin/sh", "-c", f"echo started; kill -0 {neighbour.pid}"]
    argv = [command, "sandbox", "--hide", TMP / "key", "--", *build]
    done = subprocess.run(argv, env=environment, cwd=TMP, capture_output=True, text=True, **USER)
    assert done.stdout == "started\n", done.stderr
    return done.returncode != 0


judge(trial, 30)
