# Every change of 0.4.0

Traces and artifacts are written in version 4, which 0.3.0 refuses. Everything that an earlier release stored still opens.

## Added

- `seedbed-sigp`, a [ready adapter](../../docs/discovery.md#the-ready-adapter) for the `discv5` crate that takes your own `Config`, and `seedbed init --discv5`.
- `NodeType::upgrading`, for rolling upgrades in the stock scenario.
- [Bad peers](../../docs/discovery.md#bad-peers) that a strategy drives, with the fault `misbehave`, and nodes that are not ours, whose failures do not count.
- [TCP](../../docs/faults.md#tcp) between nodes and within one, with the faults `split`, `reset` and `small_buffers`, `sim.reset_connections` and `Packets::on_port`.
- [Executables as nodes](../../docs/executables.md), in any language, with the optional crates `seedbed-image` and `seedbed-exec`. The discovery kit judges a discv5 program that is only given its key.
- A cluster stores and sends only those chunks of a build that earlier builds lack.
- [`sweep --for`](../../docs/fleet.md#a-night-as-a-length-of-time) and `--storage-limit`, and `wall_limit`, `memory_limit` and `first` in a suite's [tables](../../docs/commands.md#suites).
- `seedbed keep --confirm`, and `--effort` and `--jobs` for `replay`, `keep` and `compare`.
- [Places](../../docs/faults.md#places): private and routable addresses, shared subnets, homes behind one NAT, `sim.set_address`, and a NAT that keeps ports.
- [IPv6](../../docs/faults.md#ipv6), for nodes of either family or both in one run, under the stock checks too.
- A profile can declare [defences](../../docs/internals/stock-checks.md#defences): rate limits, bans, filters, limits for a subnet or for incoming peers, and votes for an address. The new check `defences-kept` holds a node to them.
- [Names](../../docs/faults.md#names): a name server that the scenario fills, which `getaddrinfo` and hickory ask, and which can be slow or down.
- [Multicast and broadcast](../../docs/faults.md#multicast-and-broadcast) reach a node's neighbours, each with a fate of its own. A plain `Node` may broadcast on real UDP too.
- Summaries count the traffic that went nowhere (`unheard`), and a story mentions it.
- A build cannot open a real socket, whatever gets past the seal's hooks.
- Hosted nodes, the stock checks, shared secp256k1 and large fleets are [faster](../../docs/performance.md). With `seedbed_secp256k1::share!`, seeds that use `preempt` have other logs, and no thread is preempted inside SHA-256.

## Green results that should no longer be trusted

Run these again.

- A result with known failures, if a listed wait or `check` ended every run of a scenario, or if a listed panic or unnamed wait has a like one elsewhere (XB1, XB2, YB5).
- A `compare` that printed `MORE`, or whose new night exited 106 or 107 or lacked a scenario (XB1, ZL1).
- A scenario whose `sometimes` stands in a macro, a shared helper, an included file or a trait's method, or behind a renamed import (K47, YB2).
- A `pass` of `replay --adapt`, a green kept regression, a good commit of `--bisect` and a `GONE` of `compare` (TR2, TO2).
- A node that uses TCP, multicast, broadcast or IPv6, none of which reached anyone (XF1), or that treats loopback peers specially (XF2).
- A check that read a `#[serde(skip)]` field of a published value (TQ5, TL6).
- A complete search of over 1,024 orders (TG1, K2).
- `cargo test` under cargo 1.100, if a test target with kept regressions has no scenario (XH1).
- A night on GitHub that found "no earlier night" although there was one (XH4).
- A sweep whose report lists "the processor's entropy" (K14).
- The audit of a search that passed, of a run with known failures, or on its run's own machine (K63, TT6, TN2, WA1), and a long pass that relies on sharing (K38).
- A scenario of under 10 s whose node may loop for ever on a clock (QH1, JB1), or a run whose node may loop for ever after it has left one long loop (RE1).
- A node that binds a port below 1024, sends over 1,500 bytes that may not be fragmented, or sets a socket option that is now refused (XG1, XG2).
- A threaded node with an idle thread that can reach a lock, or in a stripped build (K10, HL2, TS8), and a `run` that starts a thread and then gives up over a file (TD1).

## Upgrading

Ask for version 0.4.0 of every `seedbed` crate wherever your manifest names a version, even beside a `path`.

### Scenarios and nodes

- `Network::STOCK.parameters()` now draws 3 to 50 nodes and 10 or 60 s from the seed, so a run costs about a thirtieth as much. Run more seeds, or add `nodes = 50` to
  `params` for the old size. Read both values through `Network::read`, since their text may be `any`.
- A helper's `sometimes` is demanded of every scenario that uses the helper. Where that is wrong, or a name is out of the attribute's sight, the report prints the option to add.
- `examples/sigp-discv5` no longer exports an adapter. Take `Sigp`, `Setup` and `REQUEST_LOG` from `seedbed-sigp`, and write `Sigp<Plain>` for `Tokio<Sigp>`,
  and `Setup::for_run(sim, nodes, Plain { sends })` for `Config::for_run(sim, nodes, sends)`. `Plain` is the example's client.
- A `match` on the discovery kit's `Event` needs an arm for `Invented`.
- On real UDP, `Options::syncs_files` needs Linux 5.8, and read access to the root of every writable mount that the node can enter. Otherwise, turn it off and call `sync_all` on the files that matter.
- `publish` needs `Debug`: derive it for the type. A skipped field that would lose its value is now also refused in a renamed or transparent type; leave it out of `Debug` if no check reads it. So is a `Debug` that shows what a copy may lack, such as a capacity or some of a `HashSet`'s items.
- For a quicker and smaller `cargo test`, copy the table `[profile.test.package]` of `examples/stacks/Cargo.toml`, as `seedbed init` now writes it.
- Nodes see one fixed processor, with AVX2 and AES-NI. On a machine without those, or to test newer instructions, set [`processor=native`](../../docs/internals/seal.md#the-processor).
- A function of your own that fills a lazy table, keeps a buffer or calls `println!` is no longer shared, and a warning says so. Add `prepare = …` to its `share!`. A `hook!` that uses `remember` must fill no table that nodes read.
- A thread that sends a guard to an idle thread and then waits for that lock for good fails `no-deadlock`. Have the idle thread take the lock itself.
- A run of a stripped build is `inconclusive` if nothing can wake a node's threads. Do not strip it.
- A `run` that hands over to a thread must not read the disk after starting it.
- To test against [bad peers](../../docs/discovery.md#bad-peers), add `seedbed_discv5::bad_peers()` to the types that you give `Network::run`. A `match` on `Impairment` needs an arm for `Misconduct`.
  The stock scenario now declares the parameters `families` and `subnets`, so rename any of your own that has such a name.

### Addresses and sockets

- Nodes have left 127.0.0.0/8, so every log hash changes. They are in 10.0.0.0/8, and the stock scenario's have routable addresses. Replace a literal or computed `127.1.x.y`,
  which now reaches no node, by `sim.view().address(node)`. A run that sends, connects or binds there is rejected, unless it names its place. `sim.set_place(Place::Loopback)` or `--set default_place=loopback` brings the old addresses back, and is needed where
  the kernel refuses seccomp filters. Stored artifacts and kept regressions keep theirs. A `match` on `NatKind` needs an arm for `PortPreserving`.
- Nodes have IPv6 addresses, and hear their neighbours' multicasts and broadcasts. `sim.set_families(Families::V4)` takes IPv6 away, and `Place::Internet` has no neighbours. As on Linux, a socket with `IPV6_V6ONLY`
  can no longer use a mapped address: give it `view().address_v6(node)`, or use `Place::Loopback`.
- A node's TCP dials now connect, where they were refused. `Packets::any()` and monitors see their segments too: skip those whose `datagram.tcp` is present. A `Datagram` literal needs `tcp: None`.
  `Faults::all()` includes `split`, which changes no run without TCP.
- `gethostbyaddr`, `res_query` and their like are refused, since all nodes shared their state. Use `getnameinfo`, `getaddrinfo` or a resolver crate.
- Binding a port below 1024 fails with `EACCES`, as on Linux. Start such a node with `sim.start_with(name, config, Setup::new().allow_low_ports())`.
- A socket option that was stored and did nothing, such as `TCP_CORK`, `TCP_FASTOPEN` or `SO_LINGER` with a time, is refused by name. Leave it unset under test.

### Clusters and nights

- `suites/nightly.toml` has the new `tune = true`, so run `rustup component add llvm-tools` where it is compiled.
- `wait` executes the build of a sweep that its own key submitted, to [polish](../../docs/failures.md#shrinking) the examples. If known failures were only counted, `verdicts` gives 106
  in place of 0, and so does `wait` with another key. Use `wait`, with `--trust-build` in that case.
- [Upgrade](../../docs/operations.md#upgrading) a cluster's coordinators, workers and clients together, since their protocols have changed. Coordinator data and
  backups become format 4, which 0.3.0 refuses. A cluster is backed up only by a command of its own release (YC1).
- `keep_sweeps` has no effect, so remove it from coordinators' files. Every sweep is kept for `keep_days`, which may take more disk. To limit their
  number as before, set `max_ended_sweeps`.
- A sweep stops once its verdicts and their files take 8 GiB, and 2 KiB for each run. For more, give `--storage-limit`.
- The fleet is shared by submitter's key first, and then by sweep. Sweeps that all come from one key share it as before.
- Copy the last step of `docs/github-workflow.yml` again.
- A sweep exits 106 if an audit could go only to its run's own machine, though the sweep has had another. Keep two machines that can take the largest run, or pass `--audit 0`. So does a sweep that was open across the upgrade, if a failure or a search of it still awaits its audit.
- A run whose log differs only with sharing off is `inconclusive`, where it was `diverged`. `replay` of a search that passed makes the whole search again.
- A sweep that 0.1.0 submitted with `--key` may be refused when it is submitted again. Use a new key.

### Known failures and kept regressions

- Some failures of a tapped node have narrower ids: a lookup that hangs after an odd part, a request that a peer challenges after crossed handshakes, and an unsent
  request among equal ones. So have a request that is lost beside a request for the peer's record, a handshake that is refused after both a stale and a damaged one,
  and a short reply or an older record as a stall ends (JD4). List the ids that the report prints.
- `table-kept`'s "a peer was evicted too soon" and "a peer was evicted from a bucket with room" have new ids if a handshake from another address prompted the eviction,
  or if the peer's subnet was at its limit. The old ids no longer cover those cases, so list the ids that the report prints.
- A scenario whose every run a known failure ends gives 106. Add seeds that get further, or `ends_run = true` to that entry.
- Panics and unnamed waits have new ids. The old ones still count, but can cover several places, so list the ids that the report prints. The first `compare`
  with a night of 0.3.0 may take such a group for one that has grown.
- No id excuses a panic or a crash whose [site is unknown](../../docs/failures.md#shared-sites), as in a build without line tables. That page has the remedies.
- A known failure is mostly [only counted](../../docs/internals/verdicts.md#known-failures), so a script must expect `"shrunk": null`, and a failed run's checksum depends on the list.
  A stock failure's `shrunk` stops at about 12 decisions. The smallest schedule is in its `group` line's artifact.
- A regression that an earlier release kept holds no measurement, so it is red once. Run the `seedbed keep --confirm FILE` that its test prints. For a stronger
  guard, undo its fix for a moment and run `seedbed keep FILE`.
- A fix is stale if its scenario [was edited too](../../docs/failures.md#the-same-test), if it ends a loop of `run_for` sooner or skips a `check`, or if only a build of an earlier release has its failure. Use `wait`, always reach the check, or use `keep --confirm`.
  Do not trust a fix that an earlier release confirmed with an edited scenario.
- A test executable that is run away from its package is red. Set `CARGO_MANIFEST_DIR`, or `SEEDBED_REGRESSIONS=none` if nothing is kept.

## Fixed

Beside the causes of the green results above:

- A panic has one id under `cargo test` and `seedbed run` (TL4), and no other test target decides whether a `sometimes` is demanded (TL2).
- `replay --adapt`, `--bisect` and `compare` print their progress, and stop with "cannot tell" after three minutes, or five for `compare`. `--for` allows more.
- A shared function's lazy table no longer makes a run `diverged` (K13, UD3, UF4), and a hash does not depend on the processor (K46).
- Sockets, interfaces and `getaddrinfo` answer as Linux does in some fifty more cases (XF3, XG1 to XG4).
- Blocked signals are kept and queued as on Linux, and name their sender (JG5). The end of a pause raises `SIGCONT` (JL2), and a `ppoll` or `pselect` that does not wait lets a signal through (JL3). A file that the scenario replaces gets a later time.
- A story says so if shrinking stopped because its attempts could not finish.
- A node that has called `mprotect` on its heap can be crashed (WF2).
- A check can read a published value that skips a marker (TX4, UD6), and the stock checks allow for overlapping `FailedSends` (XJ1).
- The stock checks no longer blame a correct node for a peer that it evicts during a lookup, or for what a stall delays or hides (JD1, JD3).
- The reference node finds neighbours that only its far peers know, so its logs change in all but small networks (QL3).
- `compare` gives 106, and no longer calls a group new, if a build dies or hangs while it tries the example (JC1).
- On real UDP, `cx.sync` no longer confirms a flush that failed (TB1).
- No sweep is deleted before its `keep_days` because others came (XE1).
- Small sweeps no longer stop a fleet or starve another sweep, and fresh builds no longer exhaust the leader's memory (XE2 to XE4).
- Before Linux 6.2, a build on a worker can no longer empty a file (XE5). A worker whose file system hangs leaves the cluster until it answers (UG4).
- Reports count known failures apart from failed runs, and a failure's page marks the right lane (XI1 to XI5).
- seedbed works with either layout of cargo's build directory, and with scenarios in an example or a benchmark (XH1 to XH6).

Each id names an entry of [the journal of bugs](../../journal/bugs), which has the smaller fixes too. [Limits](../../docs/limits.md) lists what remains.
