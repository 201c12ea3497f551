# Every change of 0.2.0

Traces, artifacts, kept regressions and coordinator data from 0.1.0 open unchanged, and its builds still run.

## Upgrading

- **Ask for version 0.2.0 of `seedbed` and `seedbed-node`** wherever your manifest names a version, even beside a `path`.
- **A run with [several failures](../../docs/failures.md#several-failures-in-one-run) writes several files,** the later ones as `NAME.failure2.seedbed` and so on. A script
  that expects `*.seedbed` to match one file should take the path from the verdict's `artifact`.
- **A crash may keep any subset of the unsynced writes,** scripted crashes included. A scenario that expects them all to be lost must accept
  either value. A node that fails now would fail on a real disk.
- **A node that reads a file now finds it absent,** where it failed `no-escape`. Give it what it needs with `Setup::file`. A test that
  expected that failure needs another escape.
- **`Faults` has only its commonly used set methods.** Import `bitflags::Flags` for others, such as `toggle` and `from_bits`. Write `(a - b) | (b - a)` for `a ^ b`.
- **Await `link.command()` and `link.sync()` in a tokio runtime that has I/O enabled,** as the one that seedbed starts has. Elsewhere, use `blocking_command`.
- **Call `sim.allow_any_workload()` if your checks hold for any subset of the background nodes and declared steps.** Otherwise shrinking
  [keeps those that correct code may need](../../crates/seedbed-runner/src/shrink/control.rs). The stock scenario calls it.
- **Declare a workload unconditionally.** `wants_workload` is deprecated and always true, because a replay now takes a step only if the
  scenario declares or allows it. A kept regression with any other step becomes stale; keep a fresh failure.
- **A monitor may be shown more events after it has failed,** since [a run goes on](../../docs/failures.md#several-failures-in-one-run). If one fault leaves
  your monitor's state wrong, repair that state, or it may report further failures.
- **A request that fails in the calm tail now fails `undisturbed-request-succeeds`,** and fails `recovers` only if that check is off. Change a
  `fails = "recovers"` that expects it.
- **A panic's `cause` has the file's name and the message's opening words,** and no longer the line. The story still shows the line.
- **Add `circumstances: Vec::new()` to a `Failure` that you build yourself,** or give [phrases of your own](../../docs/internals/verdicts.md#the-signature).
- **Every strategy makes other choices for a seed.** `guided` now restarts, pauses and cuts off nodes that have no traffic, and in one run of four any idle node. `Faults::bits` is a `u64`.
- **Call `sim.set_longest_fault(secs(2))` if a check relies on no outage having lasted longer.** Without it, `guided` now makes some
  [pauses, partitions and downtimes outlast the nodes' timers](../../docs/faults.md#long-outages). None of those is under way in a `within`, a window
  or a monitor's deadline, and `calm` still ends every fault within 2 s. But a later check, or a monitor without alarms, can see what one did:
  a peer may have been given up for good, or a back-off may have grown.
- **If a glob import of your own has a `state` or an `agreed`, import that one by name.** The prelude now has both.
- **Add `#[derive(Serialize, Deserialize)]` to a node's `Config`.** [Every boot is now a fresh process](../../docs/internals/seal.md#every-boot-is-a-fresh-process),
  and gets its configuration as bytes. Replace a `&'static str` in it with a `String`, an `Arc` with the value that it holds,
  and a closure with an enum. `Private<N>` is now just `N`.
- **A node no longer sees a static or an environment variable that the scenario or another node has set, nor they its own.** This compiles
  as before, so search your tests for it. Pass settings in the `Config`, and results with `emit` or `publish`.
- **A message that reads as another value than was written fails the run.** If an enum has a `#[serde(skip)]` variant, put it last.
- **`Prompter` no longer has `stand_in`, `event_text` or `command_text`.** Move the first to an `impl StandIns` and call `sim.stand_ins`.
  Move the others to an `impl Wording` and call `sim.wording`. To keep an event out of stories, return true from `Wording::is_routine`;
  parentheses round its text no longer do that.
- **`seedbed::Strategy` is now a trait.** The enum of that name is `seedbed::StrategyName`. Attributes, commands and suites need no change.
- **Rename a strategy of your own that is called `exhaustive`,** and add `search: None` to a `Coverage` that you build field by field.
- **`cpuid` no longer lists `rdrand` or `rdseed` in a run.** Remove any assertion that it does.
- **A tokio node sees four processors, and no longer fails `no-escape` for starting a thread or sleeping.** Set `const PROCESSORS: u32 = 1` in its
  `TokioNode` to keep its pools small. One that waits for its own lock now fails `no-deadlock`, so change a `fails = "no-escape"` that expects that.
- **Add a `_` arm to a `match` that lists every `Flaw`, `StandIn`, `Happening`, `Loss` or `Action`.** The first three are now `#[non_exhaustive]`, and the others have new variants.
- Import `Scenario`, `Stage`, `execute`, `Host`, `Unsealed`, `Activation`, `Input`, `Port` and `Process` from `seedbed::backend`.
- If you implement `Launch` or `Host` yourself: `Launch::program` returns a `Program`, `Port` is a trait, `Hosted` is gone, and
  `Host::new_life` replaces `Host::activate`.
- **End a `Profile` literal with `..Profile::DEFAULT`,** and a `Reports` literal with `..Reports::NONE`. Set
  `survives_overtaken_handshake` and `Reports::encryptions` if they are true of your node. Raise `boot_deadline` or
  `command_deadline` if it needs more than 5 s to start or 1 s to obey a command: the new checks `boot-publishes` and
  `command-takes-effect` hold it to those.
- **The stock scenario is not green until it has exercised each rule that a profile claims.** If it reports one as unmet, run more
  seeds, emit the events that the rule needs, or withdraw the claim. A run also goes on until its open requests and lookups have ended.
- **Upgrade all coordinators together, then the workers and clients.** Stop the coordinators, replace the binary, and start them on the
  same directories and files. Every protocol between a cluster's processes has changed. There is no way back, so copy a stopped
  coordinator's directory first if you may want one.
- **Replace a dead coordinator before you upgrade,** because a cluster whose coordinators have all been stopped needs every one of them to start.
  From now on, a coordinator that has been silent for 20 s cannot stand in for another until the leader has taken it back.
- **In `cluster status --json`, `ledger.phase` can also be `Lagging` or `Retired`,** and a sweep's `state` can be `paused`.
- **SIGTERM now [drains a worker](../../docs/operations.md#draining-a-worker),** so it exits only when its running jobs have been reported. Add
  `KillMode=mixed` to its systemd unit. To stop it at once, send SIGINT or a second SIGTERM.
- **Every cluster file must list all the coordinators,** including a worker's or a client's. A cluster of one that was created but never
  started asks for a second line, `1`, in its `founder` file. A coordinator's data directory needs a UTF-8 path.
- **Keep the `authority.toml` that `cluster init` now writes to yourself.** It issues keys, so do not copy a cluster's whole directory to its machines.
- **`sweep --detach` waits for a leader however long that takes.** Wrap it in `timeout` if a job must fail instead.
- **A worker may execute up to twice its `--slots`,** within its memory, while a small sweep passes long runs.
- **`run`, `sweep` and `wait` remove earlier results from `--out`.** Give each command its own directory to keep them. Delete any `.tmp*`
  directory that a killed sweep left there, since it holds the keys of that sweep's local cluster.
- **`run`, `sweep` and `build` keep the test profile's `debug_assert!`s and overflow checks,** so they can fail code that they passed.
  They compile into `target/seedbed-run/`, and take only `opt-level`, `lto` and `codegen-units` from the manifest's `release` profile.
  If a dependency's assertions make runs slow, [switch them off](../../docs/commands.md#naming-a-build) in the test profile.
- **No `tracing` event is evaluated unless the node's own subscriber wants it.** An adapter that listens to events must install one.
- **Clocks and process ids differ by node, boot and seed.** A calendar can be up to 1 ms ahead of virtual time, so use `now()` where
  the exact time matters.
- **Constructors such as `#[ctor]` run in every boot,** and find no environment and no files. Use `include_bytes!` for what they need.
- **Scenarios follow [one order of events](../../docs/internals/order.md).** These behave differently:

  | A scenario that | Now | What to do |
  | --- | --- | --- |
  | Waits for an event, and then reads a value or opens a window | Sees the world at that event, without the rest of the handler's effects | Wait for the handler's last effect, or for the value itself |
  | Waits for an event, and then crashes or pauses that node | Cuts the handler short there. Its later sends, writes and timers are lost, or wait for `resume` | Call `run_for(Duration::ZERO)` first to let it finish |
  | Waits for a gate or a watch, and then for the same event | Does not see that event twice | Drop the second wait |
  | Releases datagrams, or resumes a node | Has them handled before the next line. A release first waits for the link's least latency | Put what must come first before the release |
  | Restarts a node | Lets 1 ms pass, in which the node is down | Allow for it in exact times |
  | Pauses a node while `restart` is allowed | Keeps it paused, or down, until `resume` | Nothing |
  | Calls `release_only` with a pattern that matches nothing held | Fails `gates-catch` | Wait for the datagram first, or mend the pattern |
  | Has several gates that match one datagram | Applies every `duplicate` and `delay`, not only the oldest gate | Make the patterns disjoint |
  | Gives `delay` less than the least latency | Uses the least latency | Lower it with `set_links` |
  | Sends to a node that starts on a later line | Exposes that datagram to gates and faults | Retry it, or allow faults afterwards |
  | Sends to a port on which nothing receives | Logs a loss, so `delivered!` does not hold | Use `sent!` |

  The same seed can give another log hash in a new build. A kept regression that gives a datagram less than its link's least latency is now stale.
  One that holds a datagram behind an event sooner than that replays with the later arrival, so check it once against the old bug.
- **A check that cannot fail is no longer a pass.** [The manual](../../docs/internals/checks.md#what-cannot-pass) lists them all. These behave differently:

  | A scenario that | Now | What to do |
  | --- | --- | --- |
  | Has a window no longer than its `lasting` rule | Fails that check | Lengthen the window |
  | Checks an empty scope or group, `caught(0)`, or nodes that never boot or never publish the value | Fails that check | Name the right nodes, or skip the check when there are none |
  | Boots no node and checks nothing | Fails `checks-complete` | Start a node, or delete the scenario |
  | Reads a published value as another type, even `usize` as `u32` | Fails, and names both types | Read the type that was published |
  | Has a `sometimes` in its own function that no run reaches | Reports it as unmet | Run more seeds. If it does not apply to some parameters, let it hold for them. Declare those of helper functions with `sometimes = [...]` |
  | Returns while a monitor's alarm is pending | Runs on until the alarm has sounded | Call `cancel_alarm` for a deadline that no longer matters |
  | Binds a variable in `event!`, `packet!`, `sent!` or `delivered!`, and does not use it | Does not compile | Compare it in a guard, as in `{ part, .. } if *part == wanted`, or write `..` |
  | Calls `on`, `on_any`, `from`, `to` or `between` twice | Matches both, not only the last | Drop the first call if you meant only the last |
  | Allows `wipe` or `move` without `restart` | Gets restarts | Nothing |
  | Has a window of length `Duration::MAX` | Checks it until the run ends. Write `.over(..)` for that | Nothing |

  A pattern that takes a `Seen` apart must end in `..`.
- **`Network` has no field `sharing`.** `--set sharing=false` works as before. To turn sharing off in code, call `sim.set_sharing(false)`.
- **`Context::shared_symmetric` and `Context::recall` are gone.** They served to share secret keys and key agreements, which a node
  should not do. For `shared_symmetric(name, [a, b], f)`, write `shared(name, &[a.min(b), a.max(b)], f)`. For `recall`, call `shared`
  with the computation that you fell back on.
- **The discovery `Event` has a new variant, `Wire`.** Add it to any `match` that lists every variant.
- **The discv5 codec has moved from the `larkspur` example to the `seedbed-discv5` crate.** Import `cipher`, `curve` and `id` from
  there, and `message`, `packet` and `record` without `wire::`. Packets and records now own their bytes: send with `Packet::encrypt`
  and `encode`, receive with `Packet::decode` and `decrypt`, and delete calls of `keep` and `view`. The reference node's logs are the
  same, but its runs take longer, since each node now does its own key agreement.
- **Prefetching is gone.** Delete `Node::PREFETCHES`, `Node::prefetch`, and calls of `seedbed_node::prefetch`, `prefetch_start` and
  `Sim::prefetch_for_events`, with any `Event::encrypting_key` or `RecordTags::as_bytes` inside them. A driver that implements
  `Observer::emit_with` deletes it. None of them affected a log.
- **New traces and artifacts have format version 2,** which earlier releases cannot read, and neither can they drive a new build.
  Upgrade the `seedbed` command together with the crate. In Rust, `Conclusion::Failed`, `Evidence::Failed` and `Verdict::failures` hold
  lists: use `failure()` and `artifact()` for the first.
- **Some types of `seedbed-format` and `seedbed-runner` have new names.** Scenarios are not affected. A tool that uses those crates
  replaces `Outcome` by `RunOutcome`, `End` by `Evidence`, `Trace::end` by `Trace::evidence`, `Origin` by `BuildOrigin`, `Report` by
  `ProcessReport`, `Judged` by `JudgedRun`, `Party` by `DisputeRole`, `Dissenter` by `Auditor`, and `pursue` by `continue_dispute`.
  `Options::terms` has become the fields `wall_limit`, `memory_limit` and `log_filter`.
- **Commands in `report.html`, `summary.md` and `junit.xml` are to be run in their own folder,** so that they work in a copy of it.
- **A record is written `n5 seq 1`, not `n5#1`,** in logs, messages and `Debug` output. Mend any script that matches the old text.
  Add `subject: None` to a `Failure` literal.
- **Text parameters arrive as written,** with their underscores and spaces. Only a build from an earlier release needs `5000` in
  place of `"5_000"`. In a suite, `seeds = [17]` now means seed 17. Write `seeds = 17` for a count.
- **`run` and `cargo test` repeat some passes,** so a node that is not deterministic is now `diverged`. Remove the leak that the report shows.
- **A kept regression from an earlier release still fails if its schedule finds the bug, but is `stale` if it passes,** because events
  now have another order. Undo its fix for a moment, keep a fresh failure, and delete the old file.
- **A tokio node's sockets now [behave as on Linux](../../docs/internals/linux.md).** Bind `link.address()` or a wildcard: another node's address now fails,
  and `127.0.0.1` hears only the node itself. Set `IPV6_V6ONLY` to bind `[::]` beside an IPv4 socket on the same port. Expect
  `ECONNREFUSED` on a connected socket whose peer's port is closed, and `ENETUNREACH` for a real IPv6 address. Datagrams within a node are
  no longer in the log. A tokio node's timers can move by less than a millisecond, so its log hashes change.
- **A resumed tokio node finds its whole backlog in its sockets.** If your checks take what a node does to be its answer to the latest
  delivery, call `sim.split_backlogs()`. The discovery kit does. A `Classifier` now sees a datagram when the node reads it.
- **The stock scenario has nine more checks, and the seed chooses [each run's shape](../../docs/discovery.md#shapes).** A node that passed may now fail,
  and some runs last twelve times their `duration`. `--set shape=fixed` gives the earlier workload, which is what to use when comparing speeds.
  Compare the new fields of `Profile::DEFAULT` with your node, and add an arm for `Event::Ponged` to a `match` that lists every event.
  A kept regression of the stock scenario may be stale under its seed's shape. Keep a fresh failure, or give that scenario `shape: Shape::FIXED`.
- **A node that runs away now fails `no-runaway`,** where the run used to be inconclusive. Call `sim.set_bounds` if yours rightly sends over
  250,000 datagrams or handles as many timers in a virtual second, or holds over 1 GiB. Giving `cx.send` over 65,507 bytes fails too.

## Fixed

- A datagram for a closed port was told as "nobody has that address". It now reads "nothing listens at", with the address and port.
- The count of "datagrams delayed" included those for which a strategy had only picked one of the base latencies.
- `qsort`, `localtime` and printing a backtrace no longer fail a node. Libraries that ask `cpuid` before they use `rdrand` now repeat.
- A shrunk schedule could fail on fixed code: it had lost the peers or prompts that a check needed, held a fault or prompt in a calm phase, or
  overrode `set_links`.
- The order of `release_in_any_order` was not recorded, so a harmless edit made its failures look fixed.
- A plain node's statics and thread-locals survived a crash and were shared with other nodes, and its heap leaked. So did any node's
  environment, anonymous mappings and `rand()` state. `Sim::live_bytes` says how much a boot holds.
- `hashbrown` had one order in every tokio node, boot and seed. Map orders and addresses now differ as between real processes.
- Sharing, an event's `Debug` or a prompter could change a log hash by making a map, and so turn a failure into `diverged`.
- Every test crashed after `ulimit -s unlimited`, or under `setarch -L`.
- A blank coordinator whose file omitted a peer could skip the rejoin rule, and the cluster then lost saved sweeps.
- Work stopped for as long as the leader was cut off from the workers. Followers now [forward](../../docs/internals/ledger.md#cuts-and-slow-links) for workers and clients.
- A coordinator's link that stayed full caused one election after another, and a large submission could hang.
- After a failover, workers resent all their reports at once, which could cause the next election. They now pace them.
- A report that was unreadable or too large for a message made its worker reconnect and resend it for ever.
- A run that had closed as inconclusive could still be audited, or count an abandoned audit.
- A cluster's only worker, once benched, waited up to 64 s after each run that died.
- A small sweep could wait minutes behind long runs, and making way for it threw their work away. They now share cores.
- A build linked on a newer glibc than the workers' made every run inconclusive. It is now refused, with the remedy.
- Root without capabilities could not sweep, a limit on address space got the wrong advice, and workers held gigabytes of builds in memory.
- With one coordinator dead, restarting another stopped the cluster until the dead one was replaced. It is now
  retired after 20 s, and the others can restart in turn.
- A deleted sweep's build kept its disk space, and `cluster status --json` called a lagging coordinator following.
- A power cut could lose the name of a new file in a coordinator's data, which made that disk damaged.
- In a sweep, a failure that could not be confirmed could pass on a later try, and one with too many named checks became `inconclusive`.
- An audit mismatch was summed up as "0 diverged", and ignored once its sweep had ended. A small sweep could have no audit at all.
- An interrupted command left earlier reports in `--out`, and a killed sweep left private keys there. Ctrl-C and SIGTERM now write a report.
- The stock scenario passed a node that never started, ignored commands, or never ended its lookups.
- Stock checks failed a node that caps a reply's parts, or that loses a request which overtakes its handshake. A profile can now declare both.
- Users' text could make `junit.xml` malformed, or be read as a command by a CI service. Every JUnit case and suite has a `time`.
- A strategy could deliver a datagram faster than its link, and a copy or a `delay` gate could reorder datagrams unasked.
- A `lasting` wait was accepted a nanosecond late, and a node's 250th move returned it to its first address.
- A wait that fails because its event came before it began now says so.
- A node's own panic hook switched off `no-panic`, and its own `tracing` subscriber heard nothing.
- `RUST_LOG` could change a hash or a verdict. It now prints from a separate replay.
- `timespec_get`, `ftime`, `arc4random`, `AT_RANDOM` and code before `main` could see the real machine, and rustix's clock failed `no-escape`.
- An escape with none of the user's frames, or a call through a wild pointer, ended the attempt without a verdict.
- A failure whose replay did not finish was dropped without naming its check, and a later try could pass.
- A slow machine could store another shrunk schedule than a fast one, when a candidate reached the time limit. The run is now tried again.
- Confirming a long failure needed three times the memory of a pass.
- `replay --adapt` and kept regressions passed when a decision had moved to another datagram. They are now `stale`.
- A failure's page cut its rows short, lost the reader's place, did not copy its link, and showed nodes as silent when it only left out their events.
- A partition named nodes that shrinking had removed, and the story called a datagram "in flight" when it was held or its receiver was paused.

## Added

- [Hazards](../../docs/faults.md#faults): damaged, spoofed and misdelivered datagrams, skewed calendars, a path's MTU, NAT, reused and IPv4-mapped addresses, and rolling upgrades.
  The stock scenario uses the first four in some of its runs; `--set faults=all` leaves them out.
- [Source coverage](../../docs/scenarios.md#what-a-pass-covered) of node code, under `cargo llvm-cov`.
- [Unmodified code can share pure results](../../docs/real-code.md#sharing-pure-results). `seedbed::share!` names a function, and the optional `seedbed-secp256k1` crate serves k256 and
  libsecp256k1. `--set sharing=false` works for every scenario, and is not stored. Shrunk failures and short passes are repeated with sharing off.
- The `discv5` example has a `storm`. `CheckSet::without` leaves out one stock check.
- `sim.command_within` [races a command](../../docs/scenarios.md#racing-a-command), and `sim.spare` keeps faults away from some datagrams. `sim.set_link`
  gives links their own latency and loss. A `View` answers for a node that is yet to be declared, with its address too.
- The [conditions](../../docs/scenarios.md#conditions) `agreed`, `state`, `or` and `times`, the check [`after_each`](../../docs/scenarios.md#responses), and waits
  that have a name (`named`) or may time out (`at_most`).
- The [`exhaustive` strategy](../../docs/scenarios.md#every-order) tries every order of datagrams and timers, every choice and every placing of a stated number of faults,
  and says what it covered. `sim.search_within` confines it, and `--json` gives a `search` line.
- `sim.choose`, `choose_from` and `release_any` are choices that a schedule records and shrinks.
- [A story](../../docs/failures.md#the-story) has every decision and the failing event however long the run, folds idle timers into a line, and
  says what the nodes last published. Logs show published values as text.
- [A failure can be followed into changed code](../../docs/failures.md#following-a-failure-into-changed-code), with `replay --adapt --out` and `--without`,
  `seedbed diff`, `log --with-output` and `debug --at failure`. `seedbed shrink` goes on where shrinking ran out of budget.
- A wait that is missed after `sim.calm()` [shrinks to a few nodes](../../crates/seedbed-runner/src/shrink/control.rs).
- [`sim.measure`](../../docs/commands.md#measurements) reports a number, and a suite's `matrix` crosses lists of parameters. Reports and `compare` give
  percentiles for each cell.
- [Threads](../../docs/real-code.md#threads) run under the seed with no opt-in: `std::thread`, multi-threaded tokio, `spawn_blocking` and C's `pthread`. A
  `BlockingNode` is an ordinary `main`. The fault `preempt` stalls threads, between basic blocks too in the packages that `preempt-in` names.
  Threads that wait for each other for good fail `no-deadlock`, and a missed wait lists where the threads are.
- [Checks against the truth](../../docs/internals/stock-checks.md#checks-against-the-truth) for answers, lookups, tables, records, sessions, traffic and memory, with
  promises for them in `Profile`. Reports count each rule of a check apart, and the JSON summary has the counts as `exercised`.
- [Published stacks run as they ship](../../docs/real-code.md), quinn, libp2p and aws-lc among them, also with jemalloc or mimalloc as the global allocator.
  A node's questions about its machine, its interfaces and host names get fixed answers.
- `SEEDBED_SHRINK=false` turns a test red without replaying or shrinking its failure, which suits [`cargo mutants`](../../docs/scenarios.md#what-a-pass-covered).
- A `Setup` gives a node arguments and an environment. `sim.signal` sends it a signal, and `sim.allow_exits` lets it exit.
- `sim.prompt_with` makes a workload from one closure. The optional `seedbed-quic` crate labels QUIC's datagrams.
- A refusal names the dependency that caused it, and says what to do. One at the very start of a run is saved without being replayed or shrunk.
- `seedbed run` shows the virtual time that a long run has reached.
- Each node has [a file system of its own](../../docs/real-code.md#files), on which `std::fs`, `tokio::fs`, mapped files and embedded databases work unchanged.
  A sync takes virtual time, and a crash loses, keeps or tears what was not synced. A scenario can give a node files and read them.
- The faults `kill`, `full_disk` and `failed_sync`, with the scripted forms `sim.kill`, `sim.fill_disk` and `sim.fail_syncs`.
  `faults = all` and `Faults::all()` keep their ten faults; `Faults::every()` has the later ones too.
- [A model of Linux](../../docs/internals/linux.md) for nodes: traffic inside a node, socket options, control messages, segmentation offload, blocking sockets,
  TCP listeners, pipes, socket pairs, `poll`, `select`, eventfd and timerfd. Time passes for a node that waits busily. The fault `failed_send` makes sends fail.
- `wall_limit` in the test attribute gives a heavy scenario the time that it needs, unless the command has a `--wall-limit`.
- Suites and `cargo test` can list [known failures](../../docs/failures.md#known-failures), which are shown but do not turn the result red.
- `seedbed compare` tells which groups are [new, gone and still there](../../docs/failures.md#comparing-two-nights) between two sweeps. For that,
  `--out` now always holds the build, and a `report.json` with the date, commit and features.
- `cargo test` and `replay --adapt` [search near a schedule](../../docs/failures.md#confirming-a-fix) that no longer has its failure, so a kept regression
  that was stale may now be red. `replay --bisect` serves `git bisect run`.
- `seedbed run --for 10m` runs as many seeds as there is time for.
- `seedbed cluster issue` and `revoke` [manage the keys](../../docs/operations.md#issuing-and-revoking-keys) of workers and submitters.
- A coordinator can move to a new address without any other process restarting. Metrics have HELP lines.
- Bugs that fail one check are [told apart by what led to the failure](../../docs/failures.md#groups), and shrinking preserves that. Each group has an id
  that outlives seeds and builds. `--json` prints `group` lines, and a verdict's `failures` and `params`.
- A run [goes on past its first failure](../../docs/failures.md#several-failures-in-one-run), and reports up to three later ones, each with a file of its own.
- You can [write a strategy](../../docs/scenarios.md#strategies), register it with `#[seedbed::strategy]`, and select it by name.
- The stock checks [judge the requests that an unmodified node makes by itself](../../docs/internals/stock-checks.md#nodes-seen-through-a-tap), from its datagrams.
  On the `discv5` crate, every rule now runs, and `lookup-finds-closest` catches `duplicate_part_counted`.
- The optional `seedbed-discv5` crate reads and writes the discv5 wire format. Its `Reporter`
  [connects an unmodified implementation](../../docs/discovery.md#writing-an-adapter), in place of the tap, keyring and records that `examples/sigp-discv5` had.
- `seedbed cluster backup` and `seedbed cluster restore` [copy a running cluster to a new one](../../docs/operations.md#backing-up-and-restoring) of any
  size, and `seedbed resume` goes on with a restored sweep.
- A failure [names the earlier event that it is about](../../crates/seedbed-report/src/causes.rs), and its causes include the faults that mattered.
- A failure's page draws partitions, marks a divergence's first difference, links back to the report, and has a search box and a full
  legend. The report lists each group's other runs.
- Reports name the faults that a scenario allowed and that never occurred; JSON summaries have them as `unused_faults`.
