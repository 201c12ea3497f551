//! The scenarios of a build, gathered by the linker.

use seedbed_format::Parameter;
use seedbed_format::protocol::{BuildOrigin, ScenarioListing};
use seedbed_sim::Scenario;
use std::time::Duration;

/// Everything that [`register!`](crate::register) has added, in no particular order.
#[doc(hidden)]
#[linkme::distributed_slice]
pub static SCENARIOS: [Registered];

/// A scenario, and where it was compiled.
#[doc(hidden)]
pub struct Registered {
    pub scenario: fn() -> Scenario,
    /// The limit that a scenario with these parameters asks for, if it asks for one.
    pub wall_limit: fn(&[Parameter]) -> Option<Duration>,
    pub package: Option<&'static str>,
    pub module: &'static str,
    pub has_assertions: bool,
    /// Whether one of seedbed's commands compiled it.
    pub is_optimised: bool,
    /// The flags for features that such a command gave to cargo.
    pub features: Option<&'static str>,
}

impl Registered {
    fn listing(&self) -> ScenarioListing {
        let Scenario { name, parameters, .. } = (self.scenario)();
        let target = self.module.split("::").next().unwrap_or_default().into();
        let sources = seedbed_sim::panics::sites::SOURCES.iter();
        let origin = BuildOrigin {
            package: self.package.map(Into::into),
            target,
            debug: self.has_assertions && !self.is_optimised,
            release: !self.has_assertions && !self.is_optimised,
            features: self.features.map(|flags| flags.split_whitespace().map(Into::into).collect()),
            flags: sources.flat_map(|it| it.flags).map(|&it| it.into()).collect(),
        };
        ScenarioListing {
            name: name.into(),
            parameters: parameters(),
            strategies: seedbed_sim::strategy::custom_names(),
            wall_limit: (self.wall_limit)(&parameters()),
            origin,
        }
    }
}

/// Adds a [`Scenario`](seedbed_sim::Scenario) to the build. `#[seedbed::test]` expands to this.
#[macro_export]
macro_rules! register {
    ($scenario:expr $(,)?) => {
        $crate::register!(@with $scenario, |_| ::core::option::Option::None);
    };
    ($scenario:expr, $wall_limit:expr) => {
        $crate::register!(@with $scenario, |_| ::core::option::Option::Some($wall_limit));
    };
    (@with $scenario:expr, $wall_limit:expr) => {
        const _: () = {
            #[$crate::linkme::distributed_slice($crate::SCENARIOS)]
            #[linkme(crate = $crate::linkme)]
            static REGISTERED: $crate::Registered = $crate::Registered {
                scenario: || $scenario,
                wall_limit: $wall_limit,
                package: ::core::option_env!("CARGO_PKG_NAME"),
                module: ::core::module_path!(),
                has_assertions: ::core::cfg!(debug_assertions),
                is_optimised: ::core::option_env!("SEEDBED_OPTIMISED").is_some(),
                features: ::core::option_env!("SEEDBED_FEATURES"),
            };
        };
    };
}

/// Every scenario's name and parameters, sorted by name.
pub(crate) fn listing() -> Result<Vec<ScenarioListing>, String> {
    let mut listing: Vec<_> = SCENARIOS.iter().map(Registered::listing).collect();
    listing.sort_by(|one, other| one.name.cmp(&other.name));
    match listing.windows(2).find(|pair| pair[0].name == pair[1].name) {
        Some(pair) => Err(format!("two scenarios are called `{}`; rename one", pair[0].name)),
        None => Ok(listing),
    }
}

pub(crate) fn find(name: &str) -> Result<Scenario, String> {
    let found =
        SCENARIOS.iter().map(|registered| (registered.scenario)()).find(|scenario| scenario.name == name);
    found.ok_or_else(|| format!("the build has no scenario `{name}`"))
}
