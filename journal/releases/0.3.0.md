# Every change of 0.3.0

This release fixes bugs. Traces, artifacts, kept regressions, coordinator data and backups from 0.1.0 and 0.2.0 open unchanged, and their
builds still run. Each id names an entry of [the journal of bugs](../../journal/bugs).

## Green results that should no longer be trusted

Run these again.

### Verdicts, files and known failures

- Any run, sweep or test that was green because of a list of known failures. It may have had another failure, or have hung, died or stopped early (U2, U3, M10, M23, M24, K47).
- In particular, one whose list has a scenario's own check or window. A second bug of that check may have been left out by a search, passed over by the window, or shrunk into the known one (TI1, TI8, TI2).
- A test with `fails`, if its check failed for want of a witness, and a test with both `exhaustive` and `strategy` (M12).
- A sweep of a build that shares a function which is not pure (K38).
- An `exhaustive` search on a kernel that withholds a guard (M29).
- `replay` of an `inconclusive` file that names a failed check (M13).

### Scenarios and searches

- A `within` that followed `run_for`, `run_until` or `at_most` under `guided`, in a scenario without `set_longest_fault`: its deadline may have been moved by up to two minutes.
- A window, gate or `spare` that names a receiver, after a swap of addresses.
- An `after` window, an `after_each` or a monitor that was written after the actions that it judges; `after_each(…).within(Duration::MAX)`; `never(exited(…))`.
- A complete search, if it used `search_within`, a computed deadline, a `hold` or `delay` gate, a scripted pause or partition, a timer of `Duration::MAX`, a NAT, file writes or tokio timers.
- A night whose known list had a panic, a crash, `scenario-completes` or one of two like waits: the entry may have hidden another bug.
- An `after_each` whose triggers all came after the scenario had returned.
- A check of an event, a command or a published value whose type has `#[serde(skip)]` or `skip_serializing_if`.
- A scenario with a watch that it never waited for, or a command to a node that it had crashed or left paused.
- A scripted or declared MTU, NAT or skew while the strategy was allowed the same fault.

### Strategies and shrinking

- A known group that is "after a restart" or "after a duplicate", if a second bug can fail the same check: a failure could shrink from one into the other.

### Regressions, `compare` and `--bisect`

- A fix that `replay --adapt` or a kept regression confirmed, if the shrunk schedule left nodes out, or had unlabelled datagrams, a release order, a choice or kept writes, or if the bug needed a random value (U1, K4, TA1, M22, TF3, TF5).
- The same if the bug needed a link's loss or a tie, or if an edit changed the length of a timer, the order of the nodes or the length of the scenario (TI3, TI4, TI6).
- The same if an edit changed a default, moved or removed the check, moved a panic within its line, or moved the bug to another option of a choice. So is `--bisect` or `compare` after a deadline was raised (TQ2, TQ3, TQ6, TQ7).
- The same for a failure that was found with `--features`, with `cargo test --release`, or by `cargo test` in a workspace that unifies features (K4, TB2, TB3).
- Kept regressions that were stale, belonged to an ignored test or to a target without scenarios or with `test = false`, needed a `preempt-in` build, or ran from an executable that was started without cargo (M6, T4, K11, TB7).
- A commit that `--bisect` called good or blamed while another bug was present, and a `compare` that passed with a build missing, with a suite of several tables, or with two bugs behind one check (U4, U6, U9, T1, M11).
- The reports of a `run --for` that was interrupted (U8).
- Tests that ran with `SEEDBED_SHRINK=false`, as to determinism (M7).

### Hosted nodes

- Crash tests of nodes that sync part of a file (`msync`, `O_DSYNC`), or that write more than 4,096 times after a write that they never sync.
- Nodes that store into a mapped file on a full disk, or whose `main` returns at a signal without joining its threads (K54, TJ2). Deadlocks of `parking_lot` under link-time optimisation (TJ5).
- Paused nodes that do not expect `EINTR`, or that break if their timers fire before they read (K54). Nodes that rely on a shared library's thread-locals (K54), or that punch holes or set aside part of a file before the disk fills (HL1).
- Nodes that deadlock beside rayon's idle threads, or on a lock that is a local variable beside any idle thread, or beside a pool that shares a receiver (HL2, TS1). A `run` that leaves tasks behind and last uses the blocking pool (TS2).
- Nodes whose panic hook exits or waits, whose `main` returns, whose classifier makes system calls, or that deadlock beside idle threads. Stripped builds with mimalloc. A `never` of a QUIC packet that shares its datagram.

### The discovery kit and real UDP

- Any of the stock scenario with `Profile::DEFAULT` or few reports, or with several types of node (M3, C8, TB11).
- The stock checks did not judge deliveries in the calm tail, most answers and lookups of a large run, a lookup's earlier stalls, sequence numbers of over 32 bits,
  or a node that had ever been behind a NAT (C5, C6, C7, C15, K6, K25, K26). A known failure could hide another at the same event (TB14).
- They passed a node that ignores a datagram and takes its retry, takes a stray reply that equals the true one, or grows by one large jump, and a type of node
  whose poor lookups another type made up for (K50, KL1).
- With `read_request_ids`, a panic in the node's own log lines or spans (X3, M25, TH6). Through a tap, nonces of a saved session (X5).

### Coordinators and clients

- A sweep whose only failures were known, if a run's attempts could differ between machines: another attempt's different failure was dropped, and so was one behind the known failure, or in another attempt of a search (W3, TK1, TT1, TT2, TT6).
- A `sweep --key` that was repeated with another `[[known]]` list, which was judged by the first list (W10).
- A sweep with more than 100 cells or listed seeds, whose later small tables may have had no audit (W9).

### Workers and commands

- A sweep whose runs may differ between machines, if a worker was paused, cut off, killed or drained, or the leader changed. A failure or a mismatch may have been dropped (F8, G4, G5, G7, O11).
- A sweep whose audit hung or ran out of memory on another machine. It was repeated on the run's own (G3).
- A sweep during which every other machine was benched for a moment. Audits then stayed on their runs' own (LA4).
- A sweep with a known failure whose verdict had names cut. An unmet `sometimes` may have been among them (W15).
- A local sweep during which another cargo command replaced the build (M8).
- A green `junit.xml` of a command that exited 1 (T15).

## Upgrading

Ask for version 0.3.0 of `seedbed` and `seedbed-node` wherever your manifest names a version, even beside a `path`.

### Verdicts, files and known failures

- Traces and artifacts are version 3. Files of versions 1 and 2 open unchanged; older releases refuse version 3. File names have 16 digits of the checksum.
- A verdict now lists every failure of its run. Run your suite once, and add the new groups to `[[known]]`. Ids that you have listed still work. For a failure that only follows another, the report also prints a wide id, which covers its check and cause.
- A run that hangs, dies or is cut short after a known failure gives exit status 106. So do known failures in a sweep that an earlier release stored, and in some runs of a build that one compiled: compile and sweep again.
- A `sometimes` that never holds is red even if every run has a known failure. List its id, which the report prints, if that failure is the reason.
- A `sometimes` in a function that only one scenario uses is demanded like one in the scenario itself. So is one that a shared function makes in every call, if the scenario calls that function. A run with over 50,000 different `sometimes` fails.
- `fails = "check"` is no longer met by "it had no witness", "its window never opened" or "it could not fail". To show that silence is caught, wait for the witness and name that wait. `exhaustive` together with `strategy` is red.
- A `[[known]]` entry of a suite must name a scenario that the build has.
- `target/seedbed/` keeps every build that one of its artifacts needs. Delete old artifacts to free the space.
- Replaying a failure may take over twice `--memory-limit`, and each later failure costs two more executions of its run.

### Scenarios and searches

- **To keep long outages, call `sim.set_longest_fault(secs(30))`,** or whatever outlasts your nodes' timers. Without it no fault lasts over 2 s. With it, an outage
  can fall inside any wait or window, so after `calm` let that much time pass before a check that needs every node. A kept regression that needs a long outage is stale until the scenario has the call.
- **Wait for a node's last events before `exited`.** A wait for `exited` now ends at the exit, as other waits end at their event, so a later wait no longer sees what came before it.
- **Expect searches to take more attempts, and some to be `inconclusive`.** They now follow what begins in `search_within` to its end, tear writes, try their orders again at other times, and name what they cannot vary. The tutorial's takes 11,537 attempts, where it took 532. `docs/internals/search.md` says what to do about each gap.
- **Renew the ids of known failures that the report refuses.** A stock panic such as `unwrap()` or a bare `assert!`, an abort, a stack overflow, any panic of a scenario, and the second of two waits with one text have new ids, which the report prints. Other ids still count. Replace those of panics if the report prints another, since an old one covers every message that opens alike. They count too where a missed wait is now called without its count and bound variables.
- **Wait for each watch, or call `.optional()` on it.** A watch that never held, and that nothing waited for, now fails `checks-complete`.
- **Do not command or signal a node that the script has taken down.** That now fails `checks-complete`, as does one whose node a declared step has taken down for good or the script leaves paused, and a `command_within` whose node it leaves down, also by `declare`. Test `view().is_up` first, and resume the node before the end.
- **Skip no field that `Debug` shows in an event, a command or a published value.** If it would lose a value, the run now fails and names the type. Stop skipping the field, or leave it out of `Debug` if no check reads it.
- `spare` refuses a pattern with `.first(n)`, and `FAILED_SEND`. After `map_address`, `view().address` gives the IPv4 form.

### Strategies and shrinking

- **Call `sim.allow_any_workload()` if your checks hold for any subset of the background nodes and declared steps.** Without it, shrinking now keeps every declared step, also those of `keep_restarting`. It keeps every node too if the failure is a missed wait, or needs none of the strategy's faults. The stock scenario makes the call.
- **Keep a fresh failure in place of a kept regression that fails on correct code.** A schedule that 0.2.0 shrank too far stays as it is.
- **A run may get another group id** if 0.2.0 shrank it into another bug's group, or if it can be reached by several faults and its declared steps now stay.

### Regressions, `compare` and `--bisect`

- A stale kept regression now turns `cargo test` red. Undo its fix for a moment and keep a fresh failure, or delete the file. Every passing regression of 0.1.0 is stale, and about one in ten of 0.2.0's.
- Kept regressions of a target with `test = false` turn `cargo test` red, and `keep` refuses more. Remove that line, and put `#[ignore]` on the slow tests.
- A `#[seedbed::test]` with `#[ignore]` gets a second test, `kept_regressions_of_NAME`, which is not ignored.
- `seedbed compare` exits 106 if it may have missed a new group: when the new night has runs that were not judged to their end, or examples that matter could not be tried, or a third of a group's examples miss on the other build both ways. A group is `gone` only if its example was tried.
- Files of earlier releases do not say which features their build had. In a workspace that has features, give `replay --adapt` and `--bisect` either `--features` or `--package`, or a pass is reported as stale.
- `replay --bisect` exits 128, which stops `git bisect run`, if its file or its flags cannot be used.
- `cargo test` compiles a `preempt-in` build, or one with other features, if a kept regression needs one.
- A regression that 0.2.0 kept does not say how much it owes to random values, so each test tries it a few thousand times. To spare it that, undo its fix for a moment, run `seedbed keep FILE --package NAME`, and delete the old file.

### Hosted nodes

- The return of a node's `main` or `run` ends its process. A node that only starts threads or tasks must now wait at its end: join them, or `std::future::pending().await`.
- A pause ends `epoll_wait`, `sigtimedwait` and a socket's call with a timeout by `EINTR`, as `SIGSTOP` does. A node must repeat the call on `ErrorKind::Interrupted`. tokio does.
- seedbed needs tokio 1.39 or later.
- A `Classifier` must be `Send`: use `Arc` in place of `Rc`.
- A QUIC datagram with several packets has a joined kind, such as `Initial+ZeroRtt`. Patterns match either part. In a monitor, replace `label.kind == Initial` with `label.kind.includes(Initial)`.
- A socket with `IPV6_V6ONLY` reaches other nodes only if it is bound to the node's mapped address, or the node has `map_address`.

### The discovery kit and real UDP

- **The stock scenario is red until split replies, handshakes and nonces can be judged.** If a node's `Profile::reports` lacks `answers`, `handshakes` or
  `encryptions`, emit those events, or give the check up by name: `gives_up: GivenUp { nonces: true, ..GivenUp::NOTHING }`. It is also red if the profile has
  `lookup_parallelism`, `lookup_returns_responders`, `evicts_only_for_room`, a `reply_timeout` above 500 ms or a `lookup_recall` above 25 without the events that show it, or if one type of node in
  a mixed network never emits an event that it claims.
- Set `Upkeep::fetches_only_newer` to keep the rule `upkeep-runs/fetches`, which is now a promise. `Profile::sends_within`, `Profile::keeps_partial_replies` and
  `Upkeep::saves_peers` are new promises: make those that are true of your node. A literal of `Costs` needs `..Costs::DEFAULT`, or `timers_per_request`.
- A node seen through a tap can now promise `withholds_after_failures` and `evicts_after_failures`. If a node more than doubles its memory at once in the calm
  tail, add the excess to `Costs::memory_growth`. The stock scenario now keeps a `set_longest_fault` that comes before it.
- A node that keeps only its newest challenge, as the specification had it before August 2026, sets `Profile::replaces_challenges`.
- For a node with threads or a tap, `valid-handshake-accepted` may fail up to `command_deadline` after the handshake. Give a script that expects it a longer wait.
- `damage`, `spoof`, `misdeliver` and `skew` in a list of `faults` of your own now apply to every shape.
- A tapped lookup that hangs or stalls after its peer renewed their session has a new id: `613379d5f3` or `1c051b4dc3`.
- If your implementation signs its own records, call `Reporter::follow_record`. `publish_record` now syncs at every boot, which changes such a node's logs.
- On real UDP, a disk has two more files, `.unsynced` and `.lock`, and unsynced writes outlast the process. `cx.sync` flushes every file system: if your node stores only
  named values, turn `Options::syncs_files` off. A literal of `Options` needs that field. A disk in a missing folder is refused by `spawn`.

### Coordinators and clients

- Coordinator data is format 3, and the protocols between coordinators, workers and clients are 4. Drain the workers, upgrade all coordinators together, and then the workers and clients. Data and backups of both earlier releases open unchanged; a coordinator that has rejoined cannot go back.
- If a cluster went from 0.1.0 to 0.2.0 and then deleted a large sweep of 0.1.0, its coordinators may list different sweeps. Back it up while the one with all of them leads, and restore it.
- A coordinator exits if `DATA/ledger` or `DATA/damaged` holds anything but its own directories. Move such files away.
- A cluster that 0.1.0 created and never started needs its number of coordinators as the second line of each `founder` file.
- Removing a key from `cluster.revoked` no longer brings it back. Issue a new one.
- A refused cluster file, a damaged backup and a restore into a directory that is not empty exit 2, not 1. `wait` on a paused sweep waits, where it exited 106; `verdicts` still returns at once.
- `seedbed_rejoined` is 0 while a coordinator hears no leader. A hard limit of 1,024 open files admits about 700 workers.

### Workers and commands

- **Workers need Landlock,** even as root. One on a kernel or in a container without it refuses to start. Use Linux 5.13 or later with Landlock enabled.
- **Compile builds again before sweeping them.** On a worker, a build of 0.2.0 is killed by a SIGTERM to its whole group or unit, and cannot tell a hang after a failure from a slow machine. Keep `KillMode=mixed` until then.
- **Keep a worker's `--data` across restarts.** It now holds the failures that the worker saw and could not yet deliver.
- **`--out` never replaces another tool's `junit.xml`, `report.html`, `report.json` or `summary.md`.** The command exits 2 before any run. Give seedbed a folder of its own.
- **A sweep waits while no worker can execute its build,** where it used to end as inconclusive. `cancel` ends it. A local sweep exits 1 after 45 s.
- **Copy the last step of `docs/github-workflow.yml` again.**
- What a build prints on a worker is now in the worker's log as `a build printed: …`. Unfinished attempts now include those of audits.

## Fixed

### Verdicts, files and known failures

- A verdict lists and replays every failure of its run, and says whether the run was cut short. Windows that are open at a missed wait are judged to their end (U2, U3, M10, M23, M24).
- A window goes on judging after its first violation (TI8, TO3), a search reports each group of one check (TI1, UA7), and a failure does not shrink into a bug that needs no fault (TI2).
- A file replays, and is audited, with the limits and the `sharing` setting that its run had (T5, T6, W8, F6). A later failure's original schedule replays (N2). A run that fits in memory is not lost to its replay (K43).
- A refusal at boot is replayed before it is called verified (H5).
- Audits repeat short passes without sharing (K38), and a search's passes are repeated when a guard is withheld (M29).
- No build is removed while an artifact beside it needs it (K39, M9, T2), and no two runs share a file name (T7, T18).
- A build that never answers is given up (W16).
- A divergence among huge events has a file that opens, and a pass with very many checks or `sometimes` passes in a sweep (K16).
- A scenario with the stock parameters has a wall limit of 300 s, so its runs of 500 nodes get a verdict (K58).
- `replay` does not clear a run that was seen to fail (M13). The result of `--fail-fast` does not depend on `--jobs` (TA9).
- `fails` needs a real failure, and saves any other (M12, U14). A `sometimes` that is compiled out is not demanded (X17).
- Reports: a red group shows a run that is not excused (TB5), counts are of one attempt and swaps of addresses are told (K19), and the page's totals add up (M17).
- `known.toml` is found under a target's name with a hyphen (M19), a misspelt scenario in `[[known]]` is shown (T14), and artifacts go to a `target` that cargo did not make (TB12).
- A shared library that a build script compiles is part of its build, so its failures replay. A sweep refuses such a build (TB8).
- A build of 0.1.0 accepts `1_000` again (O8).
- Every field and variant of version 2 has a sample that must open whole (D5).

### Scenarios and searches

- Long outages no longer reach scenarios that did not ask for them, and no deadline is moved (S5, S6, K8).
- A search no longer stops at a scripted partition or an endless timer and says that it is complete (UA4).
- Patterns name the right receiver after a swap of addresses (S3).
- A scenario's own lines get the same addresses in every attempt, so one that uses an address is no longer `diverged` (K14).
- A check that is written after its actions judges them by the values of their own time (N4, N13, N14, N15, N9), and `exited` sees an exit that a boot has followed (M5).
- A declared restart, departure or redeployment takes effect even if a strategy has its node down just then (TQ8, TX3).
- A search repeats some of its later attempts, so sharing cannot hide a bug in all of them (K63). A finished `lasting` wait no longer makes it incomplete (SL4), and the times that it draws stay within a link's range (TV5).
- The stock scenario declares its commands 15 minutes at a time, so a longer run needs less memory, and has another log (K21).
- A shrunk or adapted replay takes a declared step once, even if it reaches the step's line later than the run did (SL1).
- An `after_each` with no limit fails if a response is owed at the end (N8).
- A search no longer says "complete" after leaving an order out (S1, S2, S4, S7, S9, M1, K2, TG1), and its failures replay when a declared step ties with another event (N5, M27).
- Plainly different panics, crashes and waits have different ids (U5, TG2, TG3), a new `unwrap()` never takes a listed one's (TR4), and a missed wait's id outlives counts and the names that its pattern binds (U10).
- A run waits for a `command_within` to be given, and for the response that it causes (S10).
- A search keeps to `--wall-limit` and `--memory-limit`, and a paused machine uses none of its time (S11, W4, W14).
- A late check does not see nodes that were declared later, follows an opener from one node to another, and is not put off by a node that joins and agrees (TD5, TD6).
- A forgotten watch and a command that the script itself made impossible fail the run, and a command that a fault takes is logged (D1, D3, TG6, TL7). So does an `upgrade` for which the script has no offer left (SL3).
- A message is no longer misread after a field that serde left out, and no check is shown the default of a skipped field in place of its value (M14, TG5, D2, TL6, TQ5).
- A copy does not reorder a link that keeps order, or beat its least latency (M26, TA7). A strategy never lifts the scenario's impairment (S8), and `spare` covers `mtu`, `nat` and `delay` (S13).
- Timers that fall due during a pause inside their turn fire in order (TA3). Six smaller holes in the API are closed (S12).
- Many owed responses, many released gates and long idle times no longer make a run slow (N7, M21, N11).
- `exhaustive` and a `prompt_with` closure that skips prompts no longer make correct code `diverged` (N6, TA6).
- The log hash tells partitions apart (TA8), and a restart with a wipe has one star in the story (U13).

### Strategies and shrinking

- Shrinking keeps the declared steps and the nodes that correct code may need, so a shrunk schedule passes on the fix (N1, N12, K7, N10, TA2, TA5, TG4). A failure that needs only restarts, pauses or losses keeps every node, unless its scenario calls `allow_any_workload`.
- `seedbed shrink` keeps the bug of a schedule that has lost its crowd (UE2), and shrinking leaves no fault of a search behind the end of its part (UE1).
- An adapted replay takes a declared step that the bug had made its node miss (SH1).
- A scenario that polls, or waits very long, gets its `fail` and its artifact at once, where it was `inconclusive` after minutes (TA4).
- A failure stays in the group of the fault that caused it (U4), and one of `exhaustive` or of your own strategy gains no fault by shrinking (N3).

### Regressions, `compare` and `--bisect`

- A schedule confirms a fix only if it got as far as its failure, and its decisions still name the same datagrams, options and writes (U1, K4, TA1, N10, TF3).
- A failure that needs certain random values, of a node's or of the scenario's, is tried with many others before its fix is confirmed (M22, TF5). If those values change the conversation, as random timeouts do, it is tried with new schedules (TQ10).
- A fix that changes which writes a crash finds is confirmed, once the crash's other outcomes pass too, with other values of the nodes if those matter (TF4, TL1, TR3).
- The search near a schedule moves its faults to the inputs that the nodes now have, tries the other options of its choices, and tries it under other seeds (TI3, TI4, TQ4, TQ6). A fix must pass every move that could meet the race, however large the run (TO7).
- One edit of a timer no longer passes for a fix if the bug needs a loss, a prompt or a declared restart, or was found by `exhaustive` or your own strategy (UA2, UA3, UA5). A kept regression of a search now takes as long as that search on one core. It is stale, and does not fail, if its fault has left the searched part (UA1).
- A schedule is stale if its scenario now ends too soon, as when it gives fewer commands (UD1), numbers its nodes differently or no longer has its window or wait, or if it still fails with a former default (TI4, TI6, TO2, TQ7). A fix may still end a run sooner, by meeting a wait or a deadline, ending a poll, opening a window or ending a busy loop (TO1, TQ1).
- A bug does not count as gone because an edit has changed its panic's id, or has made it fail later (TQ2, TQ3).
- `event!(e => e)` compiles, and so does the sample of `seedbed init` with `unreachable_pub` denied.
- A fix is not blamed for the nodes that a schedule leaves out, even if the next check comes at the same instant (TI5).
- A regression that was found with other cargo features is tried with those, where it would be stale or untried (TR1).
- `--adapt`, `--bisect` and the printed `rerun` command compile with the features, packages and profile of the failure's build (K4, TB2, TB3, VE2).
- `compare`, `--bisect` and kept regressions no longer take a bug that needs no fault for a stored one that needs one (TI7).
- The search near a schedule counts only failures of the same group, and uses only the faults of the run's own strategy (U4, N3, M28).
- `--bisect` and `compare` say so when code hangs or fails before it gets as far as the failure, and `compare` uses the nights' limits (U6, U9, M11).
- `compare` tries a sample of each group, and not its first runs (T1). It does not pass a group in which a new bug may have replaced a fixed one (TF6).
- A kept regression that guards nothing is red, and those of ignored tests and thread races are tried (M6, K48, T4, K11, TB7, VE1).
- A `run --for` that is stopped early has a pending run, and calls no `sometimes` unmet (U8, TB13).
- `SEEDBED_SHRINK=false` still repeats passes (M7).
- `replay --adapt --out` works with a build of 0.1.0 (M15).
- A kept regression whose own failure is known hides no other (TF1).

### Hosted nodes

- Loops around `yield_now` may last 10 s, and a thread that waits in `spin_loop` lets the others run (K13, K53). An invalid buffer gives `EFAULT` and costs a stream no bytes, and a file moves the valid part of one (K54, TM8).
- A tokio timer fires less than 2 ms late. It could be 3 ms if another was due a millisecond after it, so the log of a tokio node can change (SL5).
- Each thread of each boot has its own thread-locals of shared libraries (K54). `fallocate` takes and frees only the space that it names (HL1).
- `no-deadlock` is right after link-time optimisation, and for an idle pool in a build without line tables (TJ4, TJ5, TS5).
- A stripped build traps `cpuid`, `rdrand` and `spin_loop` too, and warns that `no-deadlock` cannot see its locks (TS8).
- Edge-triggered `EPOLLOUT`, the errors of `rename`, `FIONREAD` of a pipe, late `IP_PKTINFO`, and an IPv6 socket that is disconnected or turns to an IPv4 peer answer as Linux 7 does (K62).
- A failed sync is reported through every open file of its inode, and a store that repeats it is saved even by the next process (UB3, UB4). A shared function may read a worker's thread-local table (UD4).
- jemalloc and mimalloc may replace `malloc` itself, and a build that only reads jemalloc's statistics survives a restart (X15, HL3). A socket bound to `[::ffff:0.0.0.0]` behaves as on Linux (UE4).
- A node that is overheard has no spans until it has a subscriber, as in production (TM9).
- A shared function may read a lazy table, also one with entries on the heap, or ignore an argument (K13, TM6, K29). One that keeps more memory at each call is no longer shared. A synced removal of a file with two names holds (TJ1).
- Hosted nodes: signals, masks, exits, stack sizes, mappings, Unix sockets, descriptor limits, robust mutexes and route look-ups behave as on Linux. C++ objects, counting allocators, jemalloc's statistics and backtraces no longer make runs diverge, crash or hang.

### The discovery kit and real UDP

- The stock checks judge every occasion, and catch a request that is not sent, a partial reply that is dropped and peers that are not saved (K6, C5, C6, C7, C15, K25, K26, TB14).
- They no longer fail correct nodes: the specification's lookup, a node that answers late, polls records, reports no handshakes, has short lookups, small caches or
  failing sends, or follows the earlier specification (C9, X1, C19, C11, C12, C2, C4, C10, C13, TB9, K51).
- They catch a partial reply that lacks its records, an ignored datagram whose retry is taken, and a tapped node that gives out, keeps or keeps asking dead peers.
  They judge each type of node's lookups apart, and do not blame a node for what expired while it was in a blocking call (TH1, TH3, TH4, K50, KL1, KL2).
  Nor do they blame a request that waits behind a datagram whose delay outlasts `Profile::settling`, a node that fetches its peers' frequent updates,
  a handshake after a swap of addresses, an early end that a damaged datagram caused, a tapped node that doubts a peer which has just moved, or a node that declines a peer which moved before it had published (KL4 to KL7, TJ6, TJ7, TM11).
- A lookup that the `discv5` crate's stranded request holds up has groups of its own, which the shipped list has (C18). The list also has four rarer kinds of follower.
- Pages draw the faults that began earlier, show a pair whole, give a working command for it, keep a message's lines and the reader's place, count known failures
  apart, and show each part of a reply as a cause (V1, V2, V4 to V10).
- A fault that is asked for by name happens (C16).
- The reference node finds far nodes after restarts, publishes under fast updates, survives `kill`, and causes no storm of handshakes (C1, C14, X7, C17).
- The tap and the reporter follow saved sessions, many challenges, replies inside handshakes, equal requests, voted and mapped addresses, any protocol id and any node of the run, and leave the
  node's logging alone (X3, M25, TH6, X5, X7, X8, X9, TS6, TS7, TS10, X11, KL3, KL8, X13, X14, TB10).
- The real UDP driver keeps what the simulator keeps, follows links, keeps permissions, refuses a disk that is in use, and delivers its last events (X12, TB1, TB6, M20).

### Coordinators and clients

- Coordinators free deleted rows at the same pace whichever release wrote them, so an upgrade no longer makes their ledgers differ (L2).
- An alarm that contradicts a failure's verdict is a mismatch, and so is a later failure that the verdict lacks. An audit of a failure goes on to the run's end, or repeats its whole search (W3, TK1, TT7, TU4).
- A command whose arguments are refused removes the earlier reports in `--out` (TS9).
- `--key` refuses a suite with another list of known failures (W10), and finds a sweep of 0.1.0 or 0.2.0 whose suite has a value such as `1_000` (TK8, TN4).
- `--stop-after` counts the passes that diverge in audits (F7, T13).
- Retention keeps the sweeps that ended last (G6).
- A failed sync no longer leaves a hole that the next reboot turns into a lost ledger (L1).
- A journal that has a hole, has lost its end or is missing counts as damage, and so does any flipped bit in a table (K3, L3, L8).
- A coordinator whose files are removed or overwritten while it runs stops acknowledging, and copies them again (F9, LA3).
- Sweeps can be deleted from a disk that another program has filled, and a cluster in which some or all disks take seconds to sync carries on, and commands wait for its elections (K55, TN1, TU1). A restore makes all coordinators' data at once (CI6).
- A `--data` one level too high or too low is refused, and a coordinator removes only its own files (G2).
- A replaced process never counts again, whatever a file or an address says, and a restart does not forget it (O10, LA6). Mending such an address while its coordinator is retired no longer makes a peer rejoin again and again (LA5).
- A file that leads to a replaced process cannot give one term two leaders or a cluster two majorities, which could have lost a verdict (LA7, LA8, LA9, LA11).
- A copy that arrives after its history was lost stalls on the fork, a power cut cannot hide a fork, and two empty disks stall beside an old copy too (G1, O1, half of K41).
- Founding directories of 0.1.0 cannot found a smaller cluster (K20).
- A restored cluster keeps the old one's `keep_sweeps` and `keep_days` (L13).
- A leader whose disk is low makes way, a large result holds up no other, and `cluster status` and `seedbed_disk_low` show a low disk. A retried job still gets its result, and a refused one uploads nothing (F1, O2, O13, TC3).
- A follower whose disk is full or hangs harms no peer, and a hung one is retired (L4, L6).
- A coordinator with a slow disk catches up from a snapshot, a cluster of slow disks takes new builds, and a backup outwaits a slow election. One slow voter keeps no retired coordinator out (UC1, UC3, LA13, UC5).
- A disk that hangs during a snapshot is noticed, and a leader whose network file system stops answering is replaced (UC2, UC7). A coordinator that starts on a hung disk says so, and a lone one works on a slow disk (UG6, UG2).
- A coordinator recovers from a failed flush and from a kill in its first start (L7, L11).
- Workers cannot take the descriptors that the ledger needs (L5).
- Space comes back after a deletion during a backup or beside large traces, and old journals go (F5, O4, O5, L10).
- `cluster status` and `seedbed_rejoined` no longer show a coordinator as following a leader that it does not hear (F13, O6, O12).
- A revoked key stays revoked after a restart with an old file, and revocations made together all count (K44, W12).
- A matrix no longer takes the audits of later tables (W9).
- Clients get through a former leader, a freezing link, a proxy's error page, an upgrade and a deleted build (TC1, T8, L14, T9, L12, L17), and `wait` waits for a paused sweep (G11).
- Running workers keep addresses that work, and hear of every move (O3, G10).
- Oversized suites are refused at once, and long lists of sweeps and pages of large verdicts stay small (W13, W17).
- Backups go through a follower and over slow links, an interrupted backup or restore leaves nothing, a restore fills a mount point, and `issue` checks its authority and uses the clients' addresses (L15, O9, TC4).
- A wrong clock shuts no machine out (L16). A refused cluster file and a damaged backup exit 2 (L18).
- A disk from a lost history is recognised also when the lost write lay where it has none, or when it returns before the new history has a write (LA1, LA2).
- An error on the `blobs` directory no longer aborts a coordinator (L9).
- Verdicts wait before the leader's disk is full, and a coordinator holds up to 128 MiB back in the file `spare-room/zeros`, so a deletion still fits (K55, TK6, LA12, TU3). An idle ledger's journals no longer pile up (TK7).
- The rejoin rule, the order of syncs and recovery from a full disk have the tests that they lacked (K31, K35, K34).

### Workers and commands

- A worker keeps every failure, mismatch and result until a majority has stored it, through a cancellation, a drain and its own restart (F8, G4, G5, G7, O11).
- An audit that dies on another machine is listed, and is never made up for on the run's own (G3). An audit waits for a machine that is benched (LA4). An attempt that vanished with the leader is listed (G7).
- Cutting a large verdict hides no unmet `sometimes` (W15).
- A sweep executes the build that it checked (M8).
- No command removes or replaces another tool's reports, its own input, a pipe, a link or the file behind stdout (U7, TE3). A renamed artifact keeps its build (T16). `fetch` mends a kept build, and leaves no other run's failures (T17, M18).
- No parameter, drain or unwritable log ends or blocks a coordinator or a worker (W1, W2, W7, F2, F11).
- A worker that cannot start a build, an idle build that was killed, and a SIGTERM or Ctrl-C to a worker's group use none of a run's tries (W6, G9, F14, TE1, TE2, TK4).
- An audit waits about a minute at most for machines that are missing or benched, and is not passed on for ever among machines that come and go (TK2, TN2, TN3, TT4). The drain of a worker whose key is revoked ends (TK3).
- No sweep waits behind a stuck auditor, a deleted sweep's file, smaller runs, another sweep's oversized build, a stale estimate or a slow machine (W5, G8, F10, F12, F3, F4). Cancelling no longer freezes a large worker (TC2).
- Commands end on a full disk, a locked `--out`, a stalled reader and a closed stderr, and their `junit.xml` is then not green (T10, T11, T12, U11, T15). `cluster up` works after its first key was revoked (O7).
- Builds hold none of their worker's open files and cannot read other processes' command lines, and a revoked worker gets no build from another worker (W11, K17). The next command removes a killed sweep's keys (W18).
- A build that is given up because a constructor never returns leaves no process behind (LA10).
- A refused value is blamed on its own table (M30).
- `log`, `list` and `--json` print no command for a CI service (M16).
- `sweep --package` keeps the `test` of a suite that names no package, and a huge `--jobs` is refused (UB6, UB7).
- `init` keeps a manifest's sources and line ends, handles an optional `serde` and `autotests = false`, and leaves a package alone if its sample cannot work there (U15, X16, M31, UB1, UB2).
- The sample workflow survives a night that did not compile (U12). `list --json` names the guards that the kernel withholds (D8).
- The fault tests drain, retire, back up, cancel and delete, break logs and disks, and cut the power, and CI exposes the fleet's mutants (K32, K33).
- Local clusters that start together, or while another's coordinator restarts, no longer choose its port (VE3).
