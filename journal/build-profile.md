# Optimised builds keep their assertions

## The problem

`run` and `sweep` compiled with `--release`. A node with a `debug_assert!` and an underflow failed `cargo test`, and passed 40 of 40
runs of a sweep. The night's 40,000 runs therefore checked less than a developer's 100.

## Options

| Option | Why not, or why |
| --- | --- |
| `--release` with both checks forced on | Fails a project that switches them off for a dependency which wraps on purpose. It also rebuilds `target/release` |
| Read the test profile ourselves | We would have to repeat cargo's merging of the manifest, configuration files and variables. `--unit-graph` is unstable |
| **A profile that inherits from `test`** | Cargo does the merging, for each package. Build scripts also see what they see under `cargo test` |

A profile has one parent, so the `release` profile's `opt-level`, `lto` and `codegen-units` are copied from the manifest. If we miss
one of those, as we do in cargo's configuration files, a run is only slower. `panic = "abort"` needed nothing, since cargo ignores it
for tests. `strip` did: it removed the line from a `no-escape` failure, so the profile switches it off.

An inherited setting for one package outranks the profile's own. Setting `opt-level` for `"*"` outright would also optimise every procedural
macro, so we replace only the settings that the manifest has.

## What it costs

User time in seconds, from three alternating runs on a busy AMD EPYC machine. The log hashes that we compared were equal.

| Runs | `--release` | With assertions |
| --- | --- | --- |
| The reference node's `network`, 20 seeds | 14.05 (13.37–15.09) | 16.04 (15.23–16.05) |
| The `discv5` crate's `network`, 20 nodes, two failing seeds with their shrinking | 1.09 (1.02–1.16) | 1.34 (1.29–1.37) |

We had expected several times that for `discv5`, since `k256` tracks the magnitude of each field element in debug builds.
