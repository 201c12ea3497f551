# WD3. A reader that took a few bytes kept a blocked writer's timeouts from firing

Status: fixed

**Found by** running one program on Linux and in the simulator. A reader took 10 bytes every 300 ms. On Linux the writer's `TCP_USER_TIMEOUT` or `SO_SNDTIMEO` ended it, and in the simulator nothing did.

Each probe was offered whatever was free. A receiver now makes no new offer of less than a frame or a sixteenth of its buffer.

**Test.** `a_little_room_does_not_prolong_a_blocked_writers_patience`, in `examples/canaries/tests/scenarios/tcp/scripts.rs`.
