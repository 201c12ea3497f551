# WF5. Correct daemons failed at their start

Status: fixed

**Found by** Debian's packages. `memcached -c 200` refused its first client, and `redis-server`, `mosquitto` and `busybox` were refused by name.

**Cause.** Descriptors began at 512, and C servers index tables by them. The model lacked `PR_CAPBSET_READ`, which libcap calls when it is loaded, and the harmless forms of `setuid`, `setgid` and `setitimer`.

**Fix.** An executable gets the lowest free descriptor, since none of its calls can escape. Those calls are answered.
