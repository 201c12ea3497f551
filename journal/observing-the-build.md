# Observing what a build was compiled from

## The problem

A bug may need a feature, so a pass in a build without it shows nothing. How a build was compiled was read from the command line of the test's parent. An alias, a runner or an archive hides that.
What was unknown then counted as alike unless the workspace had features, and what was known was compared as it was spelled. AC3, BJ1, BJ2, BJ7, BN1, BN2, BN3 and FV1 all came from this.

## Options

| Option | Why not |
| --- | --- |
| Expand aliases with `cargo --list` | It joins an alias's words with spaces, so `["--features", "a b"]` is misread. Runners and archives stay unknown |
| Check the guess with `cargo test --no-run`, and read the features from its messages | A wrong guess costs a whole build, and it needs cargo |
| Compare `-C metadata`, which hashes every dependency's features | It also changes with the compiler, the optimisation and any version. A failure of `seedbed run` would never be like a test's |
| **Read cargo's fingerprints as the test is compiled** | They are not a stable interface |

Only the last was built. The others were rejected by reasoning.

## The choice

The attribute's macro runs in the compiler, whose arguments name each direct dependency's library. That gives its fingerprint, which has its features and the hashes of its own dependencies' fingerprints.
The macro walks those, build scripts included, and puts a digest of that tree's features in the executable. The names would take kilobytes in each scenario's listing and each failure's file, so a message cannot say which feature differs.

The first digest was of a set of packages and their features, in which a build script's copy of a crate stood in for the executable's (BS1).

Anything unexpected gives no digest. Such a build is alike only if both requests are known and equal, so a change of cargo's format can make a pass stale, and never the reverse. Both of cargo's layouts are read.

Equal digests cannot be the only rule: a fix that switches on a feature of tokio, or any `cargo update`, would make every kept regression stale. So equal requests still count, and `keep` finds the request of a failure that has none by compiling the plain one and comparing digests.

## What it costs

The macros depend on `serde_json`, and read one small file for each unit in the profile's directory, once for each test executable.
A file of an earlier release that has no recipe no longer confirms a fix, even with `--package`. `keep --confirm` is the way back.

`RUSTFLAGS` are seen in the scenario's crate. A `--config` that sets one package's assertions is in no fingerprint in a form that can be read, so it is still taken from the command line, from a file that it names, or from any alias. That can only add a doubt.

## Reading less in 0.6.0

A command's optimised build no longer reads the fingerprints. It reports the features that the command asked for, so its request is always known, on a worker too. The digest could only turn two different
requests from stale into a pass, so no bug can pass for fixed without it. The cost is that `--features default` and no flag now count as different builds.

That deletes no lines. A design review had hoped for 1,500, by letting only a command judge a fix. The rest stays, for these reasons:

| What is read | Why the command cannot know the same |
| --- | --- |
| Fingerprints, under `cargo test` | No command compiles that build. An alias hides its request, and its kept regressions would all be stale |
| The compiler's arguments | `RUSTFLAGS` and cargo's configuration add `--cfg` and assertions that the command never asked for. A bug that needs one would pass for fixed |
| The command line of a test's parent | It is the only source of a test's request, with which `--adapt` compiles the changed code alike |
| The scenario's source | Without its hash, a weaker check passes for a fix (XA2) |

It was checked on the command's own test executable, compiled with and without the variables that a command sets. 500 fresh runs have the same hashes and groups on both. On another build of the same request, `--adapt` fails with the bug and passes without it.
