//! The package's other test targets.

use seedbed_runner::Package;

use super::red::warn;

/// Whether the test target whose crate is called `target` is known to have no scenario.
pub(super) fn has_no_scenario(package: &Package, target: &str) -> bool {
    package.is_without_scenarios(target).unwrap_or_else(|error| {
        // It may need other features. Then this `cargo test` leaves out its tests, and its regressions with them.
        warn(&format!("warning: the kept regressions of the test target `{target}` are not tried: {error}"));
        false
    })
}
