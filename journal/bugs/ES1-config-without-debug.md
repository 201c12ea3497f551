# ES1. A `Config` loses a skipped field in silence if it has no `Debug`, or if only a helper names its node's type

Status: fixed

**Found by** the developer who fixed [AA6](AA6-config-loses-a-field.md), as what that left.

**How it showed.** A scenario turns on a broken mode through a `#[serde(skip)]` field of such a configuration, and passes.

**Cause.** Serde tells nobody what it skips. Only `Debug` was asked, and only the attribute could ask whether a type has that.

**Fix.** Every `Config` needs `PartialEq`, and one whose [decoded copy differs](../equal-copies.md) is refused.

**Test.** `configs::` in the canaries' `machines`. With 0.5.0, a `Config` without `Debug` passed.
