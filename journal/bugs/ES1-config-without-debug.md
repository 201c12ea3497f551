# ES1. A `Config` loses a skipped field in silence if it has no `Debug`, or if only a helper names its node's type

Status: open

**Found by** the developer who fixed [AA6](AA6-config-loses-a-field.md), as what that left.

**How it showed.** A scenario turns on a broken mode through a `#[serde(skip)]` field of such a configuration, and passes.

**Cause.** Serde tells nobody what it skips, so only `Debug` can show it, and only the attribute can ask whether a type has that. It reads the types of `start_as` and its like only in the scenario's own function, and not if that has items or attributes of its own.

**What would fix it.** A bound of `Debug` on every `Config`, which breaks each program that lacks it. Comparing the bytes of the two values in memory would read padding and pointers.

**Test.** `tests/open-bugs/ES1`.
