# DD9. The systemd units gave up after five seconds

Status: fixed

**Found by** a reader of `systemd.unit(5)`, a model. Class: a stall.

**Cause.** After five starts in ten seconds a unit is not restarted, and a coordinator exits at once while its port is busy.

**Fix.** The units have `StartLimitIntervalSec=0`.

**Test.** None. The units are a sample in `deploy/README.md`, and were not run under systemd.
