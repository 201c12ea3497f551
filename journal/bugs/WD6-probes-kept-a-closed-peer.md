# WD6. Keepalives kept a closed peer's socket for ever

Status: fixed

**Found by** running one program on Linux and in the simulator. Linux forgot a closed socket after 60 s and reset the next probe. In the simulator each probe renewed those 60 s. Now only a `Fin` does.

**Test.** `keepalives_do_not_keep_a_closed_peer`, in `examples/canaries/tests/scenarios/tcp/scripts.rs`.
