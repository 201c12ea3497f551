# BH9. An idle pool that shares a receiver is run on for 12 s at each stop, so a short run can exceed the wall limit

Status: fixed

**Found by** a tester of stuck nodes, returns and shared libraries, a model.

**Promise.** `linux.md`: only "a node that is not idle when it is stopped" runs on, and it passes once it "goes idle".

**How it showed.** Four workers share an `Arc<Mutex<Receiver>>`, and get a job of 15,000 calls every 20 ms. A run of 0.2 s took 12.7 s of processor time. With `--wall-limit 2s` it is inconclusive, where 0.4.0 passes. Three threads that work under one mutex took 27 s for 0.2 s. Both pass at the default limit; by reading, each further node or restart pays the same again. `allow_busy_nodes` avoided the cost in a node that waits for commands.

**Control.** With one worker, the same jobs pass within 2 s.

**Cause.** `local_nodes.rs`, `examine`, and `examination.rs`, `run_until_idle`: a worker that has once been busy and now queues for the lock stays `Restless`, so the whole `PATIENCE` is used, in both executions of the attempt.

Class: broken promise (cost, and so inconclusive). It takes a pool with timed jobs of over 10,000 calls.

**Fix.** The root was another: every turn apart from the run had the same id, so the same waiter was always drawn and the others starved. Each turn now has its own. One worker that rests with the lock acquits its whole queue,
and the names in a backtrace are looked up once.

**Test.** `stuck_nodes::a_pool_is_run_on_only_until_its_workers_are_seen_to_rest` and `a_sound_node_passes_though_it_ends_at_work_or_its_workers_queue_for_a_lock` in the canaries, which failed before the fix. The tester's case is right now.
