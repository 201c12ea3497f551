# NP6. Under cargo's resolver 1, a production build keeps its fault points

Status: limit

**Found by** a tester, a model. Class: a broken promise. It was in no release.

**How it shows.** A release build of an edition 2018 package holds each point's name and branch. The point is still false when it runs.

**Cause.** That resolver unifies the features of dev-dependencies, so `seedbed-node/simulated` is on.

**Attempt.** A macro needs some sign of which build it is in. In a package of edition 2018 whose dev-dependency turns a feature on, `cargo build --release` after `cargo test --release` did not compile the library again: both link the very same file. So no macro, `cfg` or build script can make them differ. What is left:

| Option | Why not |
| --- | --- |
| The feature is passed on the command line | A plain `cargo test` would silently have no points, which is a wrong pass |
| The points are on only with `debug_assertions` | The same for `cargo test --release`, and for every sweep |
| `init` sets `resolver = "2"` | That changes the features of all the workspace's production builds, which is for their owners to decide |

**Limit.** The point is always false there, and costs its name and its branch. `resolver = "2"` removes both.

**Case.** `tests/open-bugs/expect NP6`.
