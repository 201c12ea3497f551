//! Which test target to compile, and with which features.

use std::collections::BTreeSet;

use seedbed_format::protocol::BuildOrigin;

/// A test target of this name is taken to hold the scenarios, which saves compiling the others.
pub(super) const USUAL_TARGET: &str = "scenarios";

/// Which test target to compile. What is left out is worked out from the current directory.
#[derive(Clone, Debug, Default)]
pub struct Target {
    /// The package.
    pub package: Option<String>,
    /// Its test target.
    pub test: Option<String>,
    /// Whether to compile as plain `cargo test` does, rather than optimised. Both have the same assertions.
    pub debug: bool,
    /// A scenario that it holds, which decides between a library and a program of one name.
    pub scenario: Option<String>,
}

impl From<BuildOrigin> for Target {
    fn from(BuildOrigin { package, target, debug, .. }: BuildOrigin) -> Self {
        Self { package, test: Some(target), debug, scenario: None }
    }
}

/// Which of a package's features to compile, as cargo's flags of the same names say.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Features {
    /// Each is a list separated by commas or spaces.
    pub features: Vec<String>,
    /// Whether to activate them all.
    pub all_features: bool,
    /// Whether to leave `default` out.
    pub no_default_features: bool,
}

impl Features {
    /// Cargo's flags. They have no spaces, and do not depend on how a list was written.
    pub fn flags(&self) -> Vec<String> {
        let switches =
            [(self.all_features, "--all-features"), (self.no_default_features, "--no-default-features")];
        let switches = switches.into_iter().filter_map(|(is_on, flag)| is_on.then_some(flag));
        let names = self.features.iter().flat_map(|list| list.split(',')).flat_map(str::split_whitespace);
        let names = BTreeSet::from_iter(names).into_iter().map(|name| format!("--features={name}"));
        names.chain(switches.map(String::from)).collect()
    }
}

impl Target {
    /// The test target of `package` that holds its scenarios.
    pub fn package(package: &str) -> Self {
        Self { package: Some(package.into()), ..Self::default() }
    }

    /// The same, where it is known to hold this scenario.
    #[must_use]
    pub fn holding(self, scenario: &str) -> Self {
        Self { scenario: Some(scenario.into()), ..self }
    }
}
