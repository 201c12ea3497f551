# Every change of 0.5.0

Files, coordinator data and backups are written in format 5, which 0.4.0 refuses. Everything that an earlier release stored still opens.

## Green results that should no longer be trusted

- A node in which a thread ended without freeing a lock that another wants (BH5).
- A command that waited for a paused node when the run ended (AA23).
- Whatever followed a wait of `Duration::MAX` (AS2).
- A known failure of a window over an `or` inside a watch or an `and` (AA10).
- A `Config` with a `#[serde(skip)]` field that was set, or with `skip_serializing_if` (AA6).
- A `sometimes` whose name is a constant, a helper's argument or computed, and that no run reached (K47).
- A node with a deadlock beside a thread that listens or has a timer (AA1), or with an endless loop that yields, polls, is young or shares a lock with a sleeper (AA5, JI2).
- A run with a known failure, which hid endless loops (AE2) and undeclared `sometimes` (AE8).
- A `never(state(…))` that reads memory, timers, the clock or a captured value (AA2).
- A window that a watch or a gate opened or witnessed, if that had held before an earlier wait ended (AS1).
- An `after_each` or a monitor's deadline in a scenario that returns while a window is open (AA7).
- `GONE` from `compare`, if the nights had different ranges or tables (AM1).
- A node whose `run` or `main` returns while a thread still works, or a TCP socket is open (TD1, AA15, AJ14).
- A result that lists a window which forbids several sorts of event, since the entry hid them all (K22).
- `compare`, if a new bug had under a third of an old group's runs. It now tries the seeds that have begun to fail, and doubts any example that misses one way only (T1).
- A run that was tried more than once, in a suite with `[[known]]` tables or `exhaustive`: a failure of a lost or overtaken attempt was forgotten (AG1, AG6).
- A `wait` or a retried `sweep` after an exit of 107 (JK1). `compare` of a red night that was interrupted, or read without `--trust-build` (AE5).
- A result with a wide id in its list, which could excuse a failure that stands alone (AM7). A short test with known failures, of which one in each group was shrunk (AE3).
- A confirmed fix that weakened its check in a library or through a parameter (XA2), started another type of node (BB2), changed a comma or semicolon of the scenario (BB7), or passed only three exhaustive searches (AB5). Kept regressions of a target that was gone or not compiled (AE7, AA20), or that were confirmed without a measurement (AA21).
- Runs with a listed panic or crash. It could hide one in other words (AE4), in another branch (JI1), in the same macro (JI3), in an updated dependency (AE6), with another caller in an executable (AL3), or anywhere in its file if the id was of 0.3.0 (AA9).
- `compare` calling a group `STILL` that only the new night had, beside an older bug of its check (AC1).
- A fix that `--adapt`, `--bisect`, `compare` or a kept regression confirmed, if the edit silenced a node (AE1), closed only one way to the bug (AC2), or was compiled with another profile, other features or other `RUSTFLAGS` (AC3, AA3).
- The stock checks passed a node that ignores the request inside a handshake (AN1), ignores a whole split reply to a retry (AN7), adds an earlier boot's records to a reply (AN5), accepts an answer to a long expired challenge (AN3), or loses the middle of a partial reply (TH4).
- They excused every failed request on a link that `set_link` made slower than the others (AN2).
- The stock scenario was green although a listed type of node, or the new release of `upgrading`, never ran (AN4).
- `spoof` and `misdeliver` missed services on other ports than the node's own, and nodes behind a NAT (AJ1).
- `no-runaway` passed a flood over TCP (AJ4), and a reset never cut off a long write (AD2).
- An executable's crash passed once the node could exit (AL1). An image could hold an old build of an edited program (AL2), or the wrong libraries for a program behind a link (AD1).
- A shared library's statics were common to all nodes, and outlived a crash (AA8).
- Bad peers now sign handshakes wrongly, and `sessions-sound/signature` fails a node that accepts one (EK1). Seven of the kit's excuses are narrower (AB6).
- Hole punching over TCP from a home: an unanswered or closed connection kept the NAT open for 124 minutes.
- Nodes that lower a time to live, which had no effect, and loops of `accept` at the limit of descriptors.
- Tests of `rebind` in a home, which forgot one member only, and of moves behind a node's own NAT, whose mappings followed it.
- Scenarios that asked for an address before the name server or `set_families` changed it. They are now rejected.
- A datagram that left for a home just before its mapping escaped its link's loss and latency.
- Crash tests of nodes that move files between directories: such a move made unrelated names durable, and hid their missing syncs.
- Tests of failed syncs: a kill at an event could take the failed bytes away, and a later `crash` could leave them.
- Nodes that keep files in `/dev/shm` or `/run` across a restart.
- Complete searches that spare some datagrams `delay`, or that give a node its address after a datagram has left for it.
- A sweep with `--for` during which the leader was paused or lost its quorum (AG7, AQ2).
- The audits of a sweep that met a failover, or began within a minute of one (AG3, AG8, AO1), and a sweep whose worker logged that it cannot read an alarm (G7).
- A result with known failures, if one of their runs also passed in some try or copy (BC1).
- The reports in an `--out` that two commands used at once (AF3), and the `rerun` command of an ignored test (AF4).
- A check on an executable's output missed a last line that lacked its newline (BB5).
- `preempt` never stalled an executable at a reading of the clock (BB11).
- A node that dies of `EINTR` passed a pause unless input followed it (TV1).
- An executable's deadlock passed. Those among glibc's mutexes, written locks and joins now fail `no-deadlock` (AA17).
- A node ran beyond the resource limits that it had set, and a private mapping could show a later write to its file (AA16, JL3).
- An image missed a new file at the top of its package (ER5).
- A `run` that left tasks behind, and whose last step started a thread of the blocking pool (ER7).
- A thread that overflowed its stack by under 32 KiB (H11).
- A check for leaks that reads `mallinfo` (AK4).
- A sweep of runs with over 400,000 events, if a shared function went wrong only late in them (AB9).
- The stock checks took an answer with the wrong id, with missing parts or under an earlier session's keys for an answer, if a retry then succeeded (BD3).
- The stock checks excused a node that ignored a message it could read, while it had an open challenge to the sender (ER3).
- The stock scenario never gave a node a batch of datagrams, so bugs that need one passed (K50).
- Four ids of `suites/sigp-discv5.toml` covered any new bug of their check that followed a stall or another failure (AA19).
- In a protocol that pads its parts, a partial reply could lose records unseen (ER4).
- Any datagram of a peer backed a claimed success, and after a stall any old own record passed (AA18). Overlapping tapped lookups could ask a dead peer without end (TH1).
- A node with an endless loop that polls a sleeper's lock, or whose process another thread ends (BH2, BH3), or with a deadlock in `pthread_once` or just after a signal of a condition of the C library or `parking_lot` (BH4).
- A scenario that calls `fill_disk` or makes sends fail at an event, for the calls in the rest of that turn (BI4), or whose `Monitor` sets a deadline at an event after the scenario's return (ER2).
- A complete search in which a datagram of the searched part reaches a closed port after that part (BI6), and a stock run whose `faults` spelled out the default list (AA23).
- A node with both families that uses a name's first address, or `localhost`'s, with a socket of IPv4 (BI10).
- A complete search in which a home's mapping is made just after the searched part (BI12).
- A large sweep with known failures, of which most were only counted (AB10).
- A fix that was confirmed under `cargo t`, without the packages of the failure's build, after an edit of your strategy or of a panic's words, or behind a listed panic (BJ1, BJ6 to BJ9). A regression that was kept twice (BJ3).
- A tokio node whose `run` returned before a job or a thread spawned its server passed with no server (BO1).
- A signal's handler could overflow its stack, or its alternate stack, and pass (BO2, GH1).
- `mallinfo` and `live_bytes` missed what shared libraries allocate, so a check for their leaks passed (BO5).
- `set_up` with a file synced the node's whole disk, which hid a missing `fsync` (BP3).
- `spoof` and `misdeliver` missed nodes that each bind a port of their own (GH8).
- `write_file` dated its file a day before the run, so a node that reloads only a newer file never read it (BP7).
- A node that was signalled during a pause first finished the work that had waited (BP6).
- A shared function that read a static or a thread-local which the node changed could be spared with its old result (AA12).
- A node that sent one part of an answer in place of others, or one reply for two answers, passed the stock scenario (BN4).
- A node whose labels number no requests could answer a handshake's request under a wrong id, and pass (FR2).
- The stray reply of a peer that sends late or was paused, and a tapped node that gave up on a peer too soon, passed (FR3).
- Wrong answers to a FINDNODE with no distance, a repeated one, 0 among others or more than three passed (BQ2), as did a pong with the wrong port (BQ3), and any answer at an instant at which the table changed, such as a newcomer's first (BQ4).
- A tapped node that never pinged a peer again after it came back passed (AB3), and the default runs seldom raced a fetched record with a newer one (AB4).
- At an event, `read_file` and `files` showed what the node wrote later in that turn (BP1), and a skew missed the readings in the rest of it (FS1).
- Without `allow_exits`, a node whose `main` had returned passed `never(exited)`, `is_up` and checks of its values (BP2).
- A `SocketAddr` lost its IPv6 scope in an event, a command, a value or a `Config` (BP5).
- An `after_each` in a branch that no run took was green (BP8), and a declared fault of a disk was dropped if its node was down (BP10).
- A node passed with an endless loop if another thread held the loop up at any lock, condition or channel, if a thread exited with its lock, or if its runtime was shut down (BL1, BL5, BL7, BP13, FR1).
- A deadlock passed if it went through a stream's lock of the C library, or in an executable through a lock of Rust or musl, a read lock, or a written lock of a stripped program (BL1, BL3, AA17).
- An executable passed with a leak between the scenario's bound on memory and 1 GiB (AA17).
- An adapter of your own never heard an executable's line that lacked its end, unless the process exited (FX2).
- An executable that died of SIGPIPE or another signal of its own passed once it was allowed to exit (BQ1).
- A fix or a green regression of a failure that `cargo t`, a runner or a test started by hand had found, if the bug needed a feature of a crate outside the workspace or cargo was missing (BN1, FV1).
- A `rerun` line that passed after a test was started through an alias (BN2).
- A group that `compare` called `GONE` after a range of a parameter was replaced by one value or left out (GV1).
- A fix of a failure that a user's own strategy found under 0.4.0, if the strategy was edited too (FR4).
- A fix or a green regression of a failure that was found with `--manifest-path ../Cargo.toml`, or in a member with a `Cargo.lock` left over, if the bug needed another member's feature (BS5).
- A run could pass on another node's result, if a function given to `seedbed::share!` or `cx.shared` was not pure (AA12, BV6).
- A server that a job of the blocking pool spawned after `run` had returned was dropped in silence if a datagram came first (BT2).
- An executable's unfinished line was lost if its adapter handed lines to another thread (BT8).
- Memory from `MAP_POPULATE`, `mlock` and their like did not count against an executable's bound (HH1).
- Under cargo's first resolver, a failure of `cargo test -p` with flags of features, typed in a member, could pass as fixed (BY1).
- The stock scenario on a node whose labels give no part's place, which could repeat one part (BU4), and on answers to long lists of distances, or to 0 repeated or in the middle (BU5).
- Without `allow_exits`, a return of `main` or `run` ran no exit handler or thread-local destructor and flushed no C stream, so a panic in one passed (BX11).
- A `sometimes` or `after_each` that no run reached was green if its name went through over four helpers, a call with a turbofish, a namesake method, or a helper that was also passed on (LR3).
- A pause or a reset at an event came after the calls in the rest of that turn, so a node never saw the later time or the reset (BP9, FS1).
- An `after` window whose opener counts, as `times` does, opened too early if it was written after some of those events (BX6).
- An `after_each` with a computed name, and the second name that one helper was given, passed in a branch that no run took (GS1, BX8, BX9).
- `set_up` with a file finished the turn, so a crash that followed missed its event (BX3).
- A command to a node whose `main` had returned, and a `reset_connections` that found no connection, did nothing and passed (BX5, HS1).
- An executable's deadlock passed if it went through musl's lock for readers or a stream's lock, glibc's lock that prefers writers, the end of a Rust scope, the initialisation of a static, or a stripped Rust lock that one thread took twice (BT3, BT4, BT5, BT6).
- An endless loop passed if the thread that held its lock now and then was busy in between (BT1).
- An executable's deadlock among Go's or `parking_lot`'s locks passed if another thread could wake (AA17).
- An executable's crash passed if the node was stopped while its handler of the fault was still at work (HT2).
- A kept regression that a command found was only tried with the test's lower optimisation (BY3), and one that needs `preempt-in` passed once its package had left that list (BY4).

## Upgrading

- Failures of a window over a watch, or over an `and` with an `or` inside, may have new ids.
- A latency or a sync of over ten years is rejected (AS3).
- A `Config` that would lose a skipped field now fails the run. Stop skipping it, or leave it out of `Debug`.
- A `sometimes` that is named by a constant or an argument is now demanded. Waive one with `sometimes_if_reached`.
- A node that never goes idle, such as one that polls a socket without sleeping, is now `inconclusive`. If that is by design, call `sim.allow_busy_nodes(true)` before starting it.
- Do not strip a build whose nodes have threads: its runs are `inconclusive`, since a deadlock cannot be ruled out.
- Write `.after(watch, …)` before the wait in which the watch is met. A later one fails `checks-complete`. To be witnessed by an event, give `witnessed_by` the event and not an older watch.
- A build that another key submitted is replayed only in a worker's sandbox, which needs Landlock, and `debug` refuses it (AA28).
- A `run` that starts a thread for a blocking `main` must join it: `std::thread::spawn(…).join().unwrap()`. Whatever a node does after its return fails `no-escape`, however soon, and so does a TCP socket that it leaves open. If the node may end like that, call `sim.allow_exits`.
- A window that forbids several sorts of event or datagram, or has an `or`, has a cause and an id for each, such as `it happened: SlowLookup`. Its listed id is red once: list those that the report prints.
- A kept regression that was found with another profile or other features is now compiled with those too, so its test needs cargo. A fix is stale while an unlisted failure of the same check and cause remains.
- Files have format 5, which 0.4.0 cannot read. Older files open unchanged. Regressions that 0.4.0 kept lack the compiler flags and what their runs judged; keep a fresh failure to get those guards.
- The ids of all panics, crashes and unnamed waits change, and those of 0.2.0 and 0.3.0 no longer count. Run once, see that each such group is the bug that you listed, and list its new id. They now also change with the head of any block around the statement, and with the version of a dependency.
- A stock scenario must run each listed type of node, and each new release. Give it enough `nodes`, and with `upgrading` add `upgrade` to `faults`.
- Bad peers no longer use up a type's turn, so runs with several types and bad peers have other logs.
- An executable that means to exit with a status other than 0, 129, 130 or 143 needs `Executable::may_exit_with(status)`, besides the scenario's leave.
- TCP has a slow start, so a write of over 14,480 bytes takes several `Data` segments and round trips. Gates and waits that count on one need adjusting.
- Dials and writes over TCP count towards `Bounds::datagrams_per_second`.
- `Misconduct` has `WrongSignatures`, so seeds with bad peers give other runs.
- A packet needs a time to live of 9 to reach another link.
- `view().node_at` panics for a port of a home's NAT that leads to one member for UDP and to another for TCP. Use `node_at_udp` or `node_at_tcp`.
- A `Subnet`'s member that moves stays in the subnet. Use `set_address` to take it out.
- A loss of power empties `/dev/shm` and `/run`, and a `rename` out of them gives `EXDEV`. Keep lasting files elsewhere, or give them in the `Setup`.
- A search is incomplete if an address is given out after a datagram left for it. Call `set_address` before the send.
- Coordinator data and backups are format 5. Stop the cluster, and upgrade its coordinators, workers and clients together.
- If the coordinators' files were links when you revoked a key, check that `cluster status` shows it as refused.
- Upgrade a cluster and the command before the crates. Earlier releases refuse a build of 0.5.0 (AH8).
- If all workers have one host name, audits wait 65 s after the upgraded cluster's first election (AG3).
- Give commands that run at once an `--out` each. The second now exits 2 (AF3).
- A pause now interrupts a timed call at the resumption. Repeat the call on `Interrupted`, as Linux requires.
- Lowering the limit on memory, the stack, signals or processor time is refused. Leave that call out in tests.
- Images keep modes and inner symbolic links. Give `Setup::file`, `sim.read_file` and `Image::file` places that lead through no link, and make writable what the node writes.
- A program whose functions cannot be found, such as a compressed one or a stripped one from before Go 1.18, cannot be packed. Pack it as it was before that step.
- A `run` that returns with tasks alive fails `no-escape` once they, or a job of its blocking pool, have an effect; await the job, or call `sim.allow_exits`.
- A plain `Node` that wakes a thread which a library's constructor started fails `no-escape`; make it a `BlockingNode`.
- A sweep repeats all of each table's first run without sharing, which takes ten minutes or more for a storm; allow for that in its deadline.
- If your node forgets its session with a peer when it challenges that peer, set `Profile::drops_session_on_challenging`. `seedbed-sigp` sets it.
- Remove `0c71afaaac`, `d97c678af8`, `2b1ea43c6e` and `6ab1009244` from your list of known failures.
- `discovery::Event` has the new variant `Packed`. Emit it before each part if your protocol pads them and you promise `keeps_partial_replies`.
- With tokio nodes, threaded nodes or executables, three seeds in sixteen of the stock scenario now have the shape `batches`. Keep a regression from such a seed again if it is stale.
- `fill_disk`, a change to a node's failed sends, and `write_file` in a pause fail `checks-complete` if the rest of that node's turn has a call that they would change. Act before that turn, or call `sim.run_for(Duration::ZERO)?` first.
- The stock scenario's default `faults` is now called `stock`. The list `all,damage,spoof,misdeliver,skew` gives those four to every shape; write `stock` for what it meant before.
- A name's addresses now come in glibc's order, so a node with both families gets IPv6 first. If your hosts have only IPv4, call `sim.set_families(Families::V4)`.
- Every known failure is shrunk, so a night in which most runs have one takes several times as long. Give it more time or machines, or use `--for`.
- In a workspace with features, a kept regression that does not record its own is stale once. Use `seedbed keep --confirm`.
- The files of `set_up` now appear at the node's next boot. Call `write_file` to give one to the boot that is running.
- A shared library's constructors now run inside the seal, where they find no real file. Give the nodes any that they need through `Setup::file`.
- `live_bytes` now counts what shared libraries allocate, so a bound on it may need raising.
- A function is no longer shared, with a warning, once a node has changed a static that it reads. Pass that value as an argument, or set it in `prepare`.
- Three seeds in sixteen of the stock scenario, those of the shape `hostile`, now have the fault `nat`. Keep a regression from such a seed again if it is stale. Seeds give other runs than before, and a node must answer a FINDNODE that names no distance.
- Once a node's `main` has returned, reading its published values, signalling it or asking `is_up` of it fails the run. Keep it running, wait for the value first, or call `sim.allow_exits`.
- Give an address with an IPv6 scope to or from a node as a `String`.
- If a parameter switches an `after_each` off, add the `sometimes_if_reached` that the report prints to the attribute.
- A thread that again and again waits busily for a sleeper, without sleeping itself, and a runtime that is shut down while a task polls, now need `sim.allow_busy_nodes(true)`.
- The bound on memory, which is 256 MiB in the discovery kit's network, now holds for an executable's whole process. Raise it with `sim.set_bounds` if that makes a run inconclusive.
- An executable that means to die of a signal that the scenario did not send, other than SIGHUP, SIGINT or SIGTERM, needs `may_exit_with` and 128 plus its number.
- A file of an earlier release that does not say its features confirms no fix, even with `--package` or `--features`. Nor does one that your own strategy found. Use `keep --confirm` once. A regression of 0.4.0 needs that too if its test is started by hand on a machine without cargo.
- A build in results that were copied, downloaded or written by an earlier release starts in a sandbox. For `debug`, for a build with shared libraries of its own, or without Landlock, set `SEEDBED_TRUST_BUILDS=1`.
- No group is folded as a variant, and the `group` line has no `variant`.
- `seedbed::share!`, `cx.shared` and `cx.supply` still compile, and share nothing. Delete them, and raise `wall_limit` if a run needs it. `seedbed_secp256k1::share!` works as before. The trait `Memo` has no methods. The reference node takes 12 to 38% longer. (This replaces the changelog's lines on AA12 and BA12's `share!`.)
- A job that uses a tokio socket after `run` has returned makes the run `inconclusive`. Have `run` await it.
- A file that `write_file` replaces within a second has the same time in whole seconds, as on Linux (BX1).
- Constructors, parameters' defaults and `wall_limit` are evaluated inside the seal when scenarios are listed too, so they see no real file or variable. A constructor that fails there is an error when the build starts (HH3).
- If a node's split replies leave late or more than once, label each part with its place and total, or the sweep is not green (BU4).
- A node with threads now halts at the event that ends a wait, so a sleep after that event begins only when a pause there ends. Call `run_for(Duration::ZERO)` before `pause` to finish the turn as before.
- `resume` fails `checks-complete` if a plain `Node` was paused in a turn that goes on to call `Instant::now` or `SystemTime::now`. Use `cx.now()`, or finish the turn before the pause.
- Under `UdpNode`, `cx.now()` stands still during one handler, as it does in the simulator.
- A command to a node whose `main` has returned fails `checks-complete`. Keep the node running, call `allow_exits`, or test `view().exit(node)` first.
- A line with `reset_connections` that finds no connection in any run is unmet. Wait for the connection first, or remove the line.
- An executable that is right to end a run in a wait which may be a deadlock, as when all its threads wait on a `std::latch`, needs `Executable::may_wait_for_good`.
- A thread that again and again waits busily for another busy thread, and then waits for work, needs `sim.allow_busy_nodes(true)`.
- An executable that is right to keep a lock of Go's or `parking_lot`'s while it waits for input, with another thread queued behind it, needs `Executable::may_wait_for_good`.
- `cargo test` also compiles the commands' optimised build if one of them found a kept regression. Where tests run without cargo, confirm the regression with `keep --confirm --build` and the test's executable.

## Fixed

- Threads that wake each other, and wait with timeouts, are not taken for an endless loop (AA35).
- `keep_restarting` refuses an endless duration at once (AS4).
- A fatal signal ends a node at once, even while its main thread syncs or is stalled (BA4).
- An `after` window lasts its length from its opener, even if an action has taken time since (AS1).
- `compare` says `UNDECIDED`, and not `NEW`, if it cannot start the old build (AM4). A build whose end is missing is refused as damaged (AF8).
- `report.json` lists every reason for not being green in `objections`. No report says PASS after the command has failed.
- A list of known failures no longer changes a failure's shrunk schedule or id (AM3). Polishing begins after the last verdict, and covers more known failures, so a sweep with a list ends later.
- A damaged copy of the build beside new artifacts is replaced (AF2).
- `seedbed init` no longer empties `Cargo.toml` on a full disk, and undoes its changes after any error (AF1).
- An id without a digit, such as `be`, no longer splits a panic into many groups (AC4).
- Tidying a scenario's imports, and a fix in the ready adapter's `Client`, no longer make new regressions stale (AC6, BB3).
- Formatting, the names of folders, and tabs outside generic or inlined code no longer change ids (JI4, AC5, AD7).
- `sessions-sound/stale` counts as exercised only by a handshake that is repeated or late.
- The kit no longer blames nodes that pace the parts of a reply or queue datagrams, or that a script pauses or crashes at a handshake (BD5, BD6, BD7, BD9, BD10). It catches a late handshake that a queueing node accepts (BD4).
- On a slow disk, record updates no longer hold up the `discv5` adapter's other commands (AN6).
- A node that has used up its descriptors can still wait for a command.
- A node that is paused or killed at an event has not yet listened, closed or read, as far as its TCP peers can tell.
- `reset` reaches both ends despite losses, and its failures shrink without losing the nodes that correct code needs. `small_buffers` ends at `calm`.
- TCP's acknowledgements meet a link's loss, and a gate that drops everything. A bound socket can dial again after a close.
- `on_port` matches a node's own port behind a NAT. A home's NAT no longer slows down with each connection.
- The name server is never a runaway, and a damaged query does not reject the scenario.
- A panic ends only the process: its connections are closed, and its unsynced writes stay.
- `write_file` on a node that is paused at an event comes before the rest of that turn.
- A coordinator finds damaged or removed files while it runs, so such a disk no longer counts as a copy (AA24).
- A disk that returns with the only copy of a sweep is no longer replaced by a snapshot, or merged with a new history (AA25).
- A coordinator no longer deletes a partial copy of another cluster's data, or accepts the directory above its own (AQ4, AQ5).
- A lone coordinator notices damage to its last writes after a power cut, at the cost of a second sync for each write (K3). It starts again after failed syncs, also on data that 0.4.0 left so (AI7).
- `cluster revoke` and `cluster issue` edit the target of a symbolic link, and refuse a file with a hard link (AQ3).
- Deleting sweeps on a low disk no longer stops the coordinators, and a cluster that stopped so comes back after the upgrade (AI3, AH1). The space comes back also among shared chunks, after a restore and across a restart (AI5, AH2, AH4).
- A leader refuses what a majority of the disks has no room for (AI4).
- Coordinators save, and rejoin, over distant and narrow links. `cluster status` says when writes are waiting (AI1, AI2, AQ7).
- A cluster keeps saving when only some syncs are slow (BC2). One slow follower no longer makes the leader's log grow without bound (AI6). A refused upload leaves a low disk within half a minute (AH11).
- `cluster revoke` takes a coordinator's key, and gives it a new one (AA27). Revocations spread at once whatever `retire_seconds` is (AH10). Idle connections no longer shut clients out (AQ10). A restore removes the keys that a killed one left (AA29).
- Workers and clients follow coordinators that move in quick succession (AQ9), and a replacement may start right after the edit (AH5).
- A caller says when a coordinator runs another release (AH9). `cluster status` no longer denies a leader that it cannot reach (AH7). It and `cluster backup` take a coordinator's file (AQ8).
- A worker leaves a very slow source of a build for another (BE1). A ledger whose `lock` files were removed opens (BE3).
- A second copy of a failed run is compared to its end (AA22).
- A sweep no longer hangs after a resent pass, a deleted pack or a very long name of a check (AQ1, AH6, AF5).
- A sweep ends if its build starts nowhere after a failover, and a worker makes room under a quota (AA30, BC4). A new leader refuses a sweep that fits no worker (AI8).
- A failure that arrives after an `inconclusive` verdict is reported (BC3). Audits are no longer abandoned early after `resume` or a lost connection (BC5, ED1).
- A `sometimes` that unfinished or unstarted runs might have met gives 106, and not 100 (AM5). `fetch` and the report tell unstarted runs from pending and passed ones (AM6, AP3).
- Known groups leave room for new ones in reports (AF7), long names are cut in artifacts (AF6), and a panic of the command exits 1 (AF10).
- A short sweep with `--for`, and a key with large runs, get their share of a busy fleet (AQ6, AG5).
- Commands compile the simulator with its assertions and overflow checks (AB8). `share!` spares calls in a project that depends only on seedbed (BA12).
- An executable's locked pages, `msync` and musl's search for its stack are answered as on Linux (BB4).
- Stripped Go 1.26 with cgo, and a program without section headers, saw the real processor (AL4, BB10).
- Correct executables failed at `pthread_exit`, musl's `pthread_cancel`, Go's `io.Copy`, pnpm's links, a key's mode or a loop on the cycle counter (AL5, BB1, AL14, AL6, AL7, AL8).
- Pages that an executable or a snapshot had only read counted as memory (AL9, AL13).
- Without a name server, a name is unknown to every resolver (AL12), and several rare calls answer as on Linux (BB6).
- As a container's first process, the command kept zombies (AL10).
- An executable's exit names its function, its aborts are told apart, and its stalls name no line of Rust (AL11, BJ5, JL4).
- A Rust node's loop on the cycle counter lets other threads run (FX1). Its ISSUE and CASE lines above no longer hold: remove its rows from the README and the table.
- The revocation of a coordinator's key is signed, and coordinators pass it on to each other and to workers and clients (ER9).
- A flood of connections from one address keeps out no caller from another (ER6).
- Deleting a sweep of a similar build no longer fails a slow submission (AG4).
- A failover adds at most three seconds of work, or one long run for each slot, to a sweep with `--for` (AG2).
- No run is stopped twice for small sweeps, even across a failover (AG9).
- `wait` polishes a sweep that was restored, or submitted before 0.4.0, in a sandbox, where it gave 106 (AH3).
- Starved workers get shorter queues, so a new sweep soon has its share of them (AB12).
- A leader that is behind in reading reports stops no attempt (AB13).
- One failed read or look-up at a coordinator's start neither cuts its journal nor counts as damage (BK1, BK7).
- A `ledger` that is a link or a mount point is repaired where it is (BK3).
- A backup with a coordinator's file goes through a follower (BK5).
- Elections no longer bring a sweep's expiry forward (BK6).
- Each boot has its own state of `initstate`, `setstate` and `lcong48`, and its own floating-point flags (AK1, AK3).
- A node may protect, replace or unmap pages of its statics or its heap (BA8, AK5).
- A hash no longer depends on the limit of locked memory, on `mallinfo`, or on the libraries that a backtrace sees (AK7, AK4, BA7).
- With `seedbed_secp256k1::share!`, a decoded record's values are the node's own, and a projective point prints alike with sharing on and off (AK2, AK6).
- A node was blamed for a stray reply when its tapped peer stalled between two parts (FK1), or for dropping part of a batch that was over its rate limit (AA34).
- The `discv5` crate's `first_part_only` no longer has other groups in a mixed network (AA33).
- A node that is paused or killed at an event has not yet shut a stream down or set its keepalive or lingering, and its keepalives go on (BI2, BI7, EN1). A lost reset ends a dialler too (BI3).
- A stall in the part of a turn that a crash cuts off no longer makes a run `diverged` (BI5).
- `upgrade` leaves the disk of a node that is down alone (BI8). A lost reset reaches a home's member (BI9). An endless `command_within` is rejected, a split keeps the least latency, a timerfd's interval may be centuries, and a service may be named (BI11).
- An inconclusive run replays with the lower limits that it had (AP8). A test's `rerun` command names its target (BJ2). `keep` writes only inside the package (BJ10).
- Reports no longer call groups distinct, or fold one that never had the chance to come first (AP4, AB20). The viewer draws delays, partitions, impairments and causes truly (AP5 to AP7, AP9).
- A matrix may have listed seeds (AF9). The time left is estimated only if all runs are of one kind (AA39).
- A failed read at a coordinator's start no longer cuts its journal, even if it then dies (FF4).
- A follower that the ledger has outgrown keeps its vote, and comes back once enough sweeps are deleted (BE4).
- Coordinators serve at round trips of up to 3 s, also if the round trip changes while one is down (UG5).
- If `ledger` is a link or a mount point, its own disk's room is what counts (BR3).
- A raised `keep_days` or `max_ended_sweeps` takes effect at once, and other edits of `[ledger]` draw a warning (BR5).
- The next backup removes the hidden file that a killed one left (BR6).
- A failover no longer has a long run stopped near its end for a small sweep (FR5).
- A program given as `--build` that is no build ends when the command is killed (AA31).
- A leader whose links lose every large packet steps down (BR8), and a backup then goes through a follower (BR9).
- A worker whose sessions keep ending no longer keeps a run or an audit for ever (BR10).
- A coordinator whose snapshot hangs on one file counts as hung after 400 s (AA31).
- A retried `--key` finds its sweep of 0.1.0 again (AA41).
- A Rust node's main thread is called `main` (BP4), `sigaltstack` works (GH1), and a tokio node may close a page of its stack (GH4).
- No fault of the disk touches `/run` or `/dev/shm` (GH6), a dial never connects to itself on a port that `bind` chose (GH7), and `EPOLLOUT` comes again after each UDP send (AB15).
- Reading C's stack guard no longer diverges (GH2), `MADV_POPULATE_WRITE` fails on read-only memory (GH3), and a closed connection keeps its link-local port as on Linux (FS2).
- C++'s `std::random_device`, and `cpuid` in a shared library, find the simulated processor (BP14).
- A rehearsal no longer uses up its run's memory (AB22), a crash frees a node's records (RD4), and a NAT's handover keeps a link's order (BP12).
- A timerfd that was due before the run counts every expiry, and `ctime_r` has the node's own time zone (BP11).
- A correct tapped node was blamed if it sent or read late (GK1), could not read a reply for a full cache (GK2), or answered a damaged challenge of a batch (GK3).
- The ready adapter panicked if `query_timeout` was `Duration::MAX` (BQ7).
- Two known defects of the `discv5` crate could show under the unlisted groups `24ebdecd1e` and `d2a5bb8106` (AA33).
- An executable now gets the exact result of `rcpps`, `rsqrtps` and their relatives, and not the machine's (AB19).
- A story keeps the last 16 lines of a program that ends, so it shows Node.js's error (FR7).
- Commands no longer execute a stranger's build unconfined (EV1).
- A second bug of one check is not folded beneath the first (BN5).
- `compare` calls a panic that 0.4.0 listed undecided and not new, and the warning about its entry names the new groups (ER8).
- A run that 0.4.0 left inconclusive under a lowered limit is replayed with that limit (FR4).
- After `--for`, groups that are not known are polished for at most a tenth of that time (WE4).
- A leader whose disk alone is slow, or too low for new sweeps, makes way for a follower (HF2, HF3).
- A sweep's own cluster waits for its stores to open on a slow disk (AA38).
- `restore` and `sweep` no longer remove a folder of yours whose name begins like their temporary ones (BZ1).
- A build that several clients submit at once is replicated once (HF4).
- A library's constructor that waits for a file that only nodes have no longer hangs the command (HH7).
- `run --known` names an entry whose scenario the build lacks, a damaged `.seedbed-files` stops nothing, `._x.seedbed` is no regression, and the line `replay` is right for any path (HH2, HH4, HH5, HH6).
- A tap no longer joins a spare copy of a part to the next answer, which blamed a correct node (BU3).
- A tapped node whose keys change between the parts of an answer is no longer blamed for ignoring the request (BY6).
- A request that a node refuses at once is no longer taken for an early timeout when a timer fires at that instant (BY7).
- With `workers`, the adapter for the `discv5` crate reports a peer that was stored during its start (HK3).
- A job of tokio's blocking pool that is at the disk when `run` returns no longer fails `no-escape` beside aborted or idle tasks (BX10).
- A node that aborts after an allocation of over 12 GiB fails `no-escape`, where it was inconclusive (BX12).
- `restart` and `upgrade` no longer cut the power of a node whose `main` has returned (BX4).
- A connected UDP socket that clears `SO_BROADCAST` goes on sending, as on Linux (AB15).
- `--adapt` finds a scenario in `src/main.rs` beside a `src/lib.rs` (BY5).
