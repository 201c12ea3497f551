# ES1. A `Config` loses a skipped field in silence if it has no `Debug`, or if only a helper names its node's type

Status: open

**Found by** the developer who fixed [AA6](AA6-config-loses-a-field.md), as what that left.

**How it showed.** A scenario turns on a broken mode through a `#[serde(skip)]` field of such a configuration, and passes.

**Cause.** Serde tells nobody what it skips, so only `Debug` can show it, and only the attribute can ask whether a type has that. It reads the types of `start_as` and its like only in the scenario's own function, and not if that has items or attributes of its own.

**What would fix it.** A bound of `Debug` on every `Config`, which breaks each program that lacks it. That was not done, since most `Config`s skip nothing.

**Tried.** Serde does give the address and size of each field that it writes, so two other ways were tried in a small program. Both failed on `{ String, u64, u8 }`:

| Way | Result |
| --- | --- |
| Compare the bytes that no written field covers | Two equal values differed in all seven bytes of their padding, so correct configurations would be refused |
| Refuse a type that is larger than its written fields | It takes 40 bytes with or without a skipped `bool` |

The attribute could find `serde(skip)` in the source, but a `Config` that only a helper or the discovery kit starts would then have no way to pass. That was not built.

**Test.** `tests/open-bugs/ES1`.
