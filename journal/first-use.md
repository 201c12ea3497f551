# A first use

The test was to install from a git URL into an empty directory, with only the docs and `--help`, and take a new protocol (a
write that counts a duplicated acknowledgement towards its quorum) from its first failure to a sweep. Misspelt names and damaged
files already had good answers. Every stumble came from leaving the one layout that `seedbed init` makes.

| Stumble | Cause | Change |
| --- | --- | --- |
| Eleven trait errors on moving the node to `src/` | `init` pinned `seedbed` to a commit. The obvious `cargo add seedbed-node --git URL` is another source, so there were two `Node` traits | `init` adds both crates |
| `--adapt` said that the scenario did not exist | It was in a second test target, and commands compile the one called `scenarios` | The build says where it came from; see below |
| `run` said the same | Likewise. Compiling every target to look for it would make each typing mistake cost a full build | The error names `--test` when no name is close |
| 55 MB for each failing edit, for ever | Each failure keeps its build | The newest 20 stay. Directories that the user named are never pruned |
| A story showed one of the two commands that raced | The failure named only the receiver | Commands to nodes on the chain of causes are told |
| A missed deadline's story was mostly timers | Ticks, while the deadline ran out | A timer that only set the next is left out |

## Where a failure came from

Three more faults had one cause. `keep` needed `--package`, `--adapt` compiled an optimised build and so "confirmed" a fix for
any `debug_assert!`, and a test could not tell a renamed scenario's regression from another target's. Nothing recorded the
package, target or profile.

| Option | Judgement |
| --- | --- |
| Flags in the printed commands | Lost as soon as someone types the command, or fetches the artifact |
| In the artifact | Changes the stored format, for something that only two commands read |
| A note beside the kept build | Does not travel through a cluster |
| In the build's first message | Chosen. The compiler knows all three, and the build already goes wherever its artifacts do |

Regressions moved to a directory for each target, so that a file with no scenario draws a warning. A renamed *target* still
leaves its directory untried, in silence.

## The longest wait

The guess was the rebuild, or the report. `benches/waits` says that a rebuild takes about 2 processor-seconds, and the report of
a million runs 2. The worst was plain `cargo test`, where a 50-node network ran over ten times slower than in a sweep. These are
processor-seconds on a loaded machine, one trial each, for the reference node outside this workspace:

| Profile | Cold build | One seed | Rebuild |
| --- | --- | --- | --- |
| Cargo's default | 86 | 7.3 | 2.5 |
| Dependencies at level 2, the usual advice | 272 | 2.3 | 2.2 |
| Everything at level 1 | 167 | 0.69 | 2.0 |

Optimising dependencies misses the node and the generic code that is instantiated with it, and costs the most to build. Level 1
repays its longer first build after a dozen seeds, and keeps debug assertions, so `init` sets it for the test profile.

The next worst is `log` of a pass, which executes the run twice, because a pass stores no names for its nodes. It is unchanged.

## Tutorials that cannot drift

A package holding the tutorials' code, with a test that each listing occurs in it, would check the code but not the commands or
their output, and could hold the node either before or after its fix. Instead `.ci/follow-tutorial` executes the page itself in an
empty directory. The price is a cold build for each page, and that rustfmt and Clippy do not see the listings.
