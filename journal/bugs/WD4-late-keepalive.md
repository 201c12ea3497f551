# WD4. Keepalive that was turned on late probed at once

Status: fixed

**Found by** running one program on Linux and in the simulator. A short partition ended a connection that Linux kept.

The idle time counted from the latest segment. It now starts no earlier than `SO_KEEPALIVE` is set, unless `TCP_KEEPIDLE` changes afterwards.

**Test.** `the_idle_time_starts_when_keepalive_is_turned_on`, in `examples/canaries/tests/scenarios/tcp/scripts.rs`.
