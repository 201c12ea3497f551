//! The scenarios of a build, gathered by the linker.

use seedbed_format::protocol::ScenarioListing;
use seedbed_sim::Scenario;

/// Everything that [`register!`](crate::register) has added, in no particular order.
#[doc(hidden)]
#[linkme::distributed_slice]
pub static SCENARIOS: [fn() -> Scenario];

/// Adds a [`Scenario`](seedbed_sim::Scenario) to the build. `#[seedbed::test]` expands to this.
#[macro_export]
macro_rules! register {
    ($scenario:expr $(,)?) => {
        const _: () = {
            #[$crate::linkme::distributed_slice($crate::SCENARIOS)]
            #[linkme(crate = $crate::linkme)]
            static REGISTERED: fn() -> $crate::Scenario = || $scenario;
        };
    };
}

/// Every scenario's name and parameters, sorted by name.
pub(crate) fn listing() -> Result<Vec<ScenarioListing>, String> {
    let mut listing: Vec<_> = SCENARIOS
        .iter()
        .map(|scenario| scenario())
        .map(|scenario| ScenarioListing { name: scenario.name.into(), parameters: (scenario.parameters)() })
        .collect();
    listing.sort_by(|one, other| one.name.cmp(&other.name));
    match listing.windows(2).find(|pair| pair[0].name == pair[1].name) {
        Some(pair) => Err(format!("two scenarios are called `{}`; rename one", pair[0].name)),
        None => Ok(listing),
    }
}

pub(crate) fn find(name: &str) -> Result<Scenario, String> {
    let found = SCENARIOS.iter().map(|scenario| scenario()).find(|scenario| scenario.name == name);
    found.ok_or_else(|| format!("the build has no scenario `{name}`"))
}
