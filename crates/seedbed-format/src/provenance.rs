//! What a build was compiled from.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// What is known about a build's source. It is kept outside the executable, so that a commit which changes no code
/// changes no build.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// The git commit, followed by `-dirty` if tracked files had changes. `None` if there was no repository, or if the
    /// build was given as a file.
    pub commit: Option<String>,
    /// The package's active cargo features. `None` if the build was given as a file.
    pub features: Option<Vec<String>>,
}

/// How cargo was asked to compile a build. A bug may need its features or its profile, so changed code is compiled alike.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipe {
    /// The cargo profile. `None` is the optimised one of seedbed's commands.
    pub profile: Option<String>,
    /// Cargo's flags that chose features.
    pub features: Vec<String>,
    /// Cargo's flags that chose packages, at the workspace's root. Their features are unified. `None` is the build's
    /// own package alone.
    pub packages: Option<Vec<String>>,
}

impl Recipe {
    /// Whether its profile makes the code mean what the other's does. That of seedbed's commands inherits from `test`.
    pub fn has_profile_like(&self, other: &Self) -> bool {
        self.profile.as_deref().unwrap_or("test") == other.profile.as_deref().unwrap_or("test")
    }
}

/// The flags that decided what a scenario's crate means: each `--cfg`, the processor's features, and whether assertions and
/// overflows are checked. They are compared, and never given to a compiler.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct CompilerFlags(BTreeSet<String>);

impl CompilerFlags {
    /// Whether the build does not say, as none did before release 0.5.0.
    pub fn is_unknown(&self) -> bool {
        self.0.is_empty()
    }

    /// These and some more.
    #[must_use]
    pub fn and(&self, more: &[String]) -> Self {
        self.0.iter().chain(more).cloned().collect()
    }

    /// Those that name no feature of cargo's.
    #[must_use]
    pub fn without_features(&self) -> Self {
        self.0.iter().filter(|it| !it.starts_with("--cfg feature=")).cloned().collect()
    }

    /// A clause that names a difference from the flags of a failure's build, if both are known.
    pub fn departure_from(&self, old: &Self) -> Option<String> {
        let lost = old.0.difference(&self.0).map(|it| format!("its build had `{it}`, and this one has not"));
        let added = self.0.difference(&old.0).map(|it| format!("this build has `{it}`, and its own had not"));
        lost.chain(added).next().filter(|_| !self.is_unknown() && !old.is_unknown())
    }
}

impl FromIterator<String> for CompilerFlags {
    fn from_iter<I: IntoIterator<Item = String>>(flags: I) -> Self {
        Self(flags.into_iter().collect())
    }
}
