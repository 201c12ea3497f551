# MB5. With Rust 1.97, an executable's deadlock through a scope is only inconclusive

Status: not a bug

**Found by** a reader of what 0.5.0 assumes of other people's code, a model.

The rule that failed such a run was itself wrong, as [EB3](EB3-wait-inside-once-or-scope.md) shows, and is deleted. The run is now inconclusive with every compiler.

In a linked node a scope's threads are found by the layout of its record. If none is found, the run is now inconclusive, where it would have failed. That branch has no test, since no compiler here reaches it.
