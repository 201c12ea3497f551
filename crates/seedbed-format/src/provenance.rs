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

/// The flags that decided what a scenario's crate means: each `--cfg`, the processor's features, and whether assertions and
/// overflows are checked. If the build could see them, they include its profile and a digest of the features of all the crates
/// that it uses. A build of seedbed's commands says so, and lists its `preempt-in`. They are compared, and never given to a compiler.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct CompilerFlags(BTreeSet<String>);

impl CompilerFlags {
    const PROFILE: &str = "profile ";
    const DEPENDENCIES: &str = "dependencies ";
    const PREEMPT_IN: &str = "preempt-in ";

    /// The cargo profile, if the build saw it. One that a command of seedbed's compiles does not look.
    pub fn profile(&self) -> Option<&str> {
        self.0.iter().find_map(|it| it.strip_prefix(Self::PROFILE))
    }

    /// Whether the build saw the features of the crates that it uses.
    pub fn knows_dependencies(&self) -> bool {
        self.dependencies().is_some()
    }

    fn dependencies(&self) -> Option<&str> {
        self.0.iter().find_map(|it| it.strip_prefix(Self::DEPENDENCIES))
    }

    /// The packages in whose code a thread can be preempted anywhere.
    pub fn preempt_in(&self) -> BTreeSet<&str> {
        self.0.iter().filter_map(|it| it.strip_prefix(Self::PREEMPT_IN)).collect()
    }

    /// Whether the build does not say, as none did before release 0.5.0.
    pub fn is_unknown(&self) -> bool {
        self.0.is_empty()
    }

    /// These and some more.
    #[must_use]
    pub fn and(&self, more: &[String]) -> Self {
        self.0.iter().chain(more).cloned().collect()
    }

    /// Those that depend neither on the choice of features nor on the profile's name.
    #[must_use]
    pub fn without_features(&self) -> Self {
        let chosen = ["--cfg feature=", Self::DEPENDENCIES, Self::PROFILE];
        self.0.iter().filter(|it| !chosen.iter().any(|start| it.starts_with(start))).cloned().collect()
    }

    /// A clause that names a difference from the flags of a failure's build, if both are known. It leaves out
    /// [`preempt_in`](Self::preempt_in), which only some failures need.
    pub fn departure_from(&self, old: &Self) -> Option<String> {
        let is_named =
            |it: &&String| !it.starts_with(Self::DEPENDENCIES) && !it.starts_with(Self::PREEMPT_IN);
        let (lost, added) =
            (old.0.difference(&self.0).find(is_named), self.0.difference(&old.0).find(is_named));
        let clause = match (lost, added) {
            (Some(it), _) => format!("its build had `{it}`, and this one has not"),
            (_, Some(it)) => format!("this build has `{it}`, and its own had not"),
            _ if self.dependencies() != old.dependencies() => {
                "its build had other features in a dependency".into()
            }
            _ => return None,
        };
        Some(clause).filter(|_| !self.is_unknown() && !old.is_unknown())
    }
}

impl FromIterator<String> for CompilerFlags {
    fn from_iter<I: IntoIterator<Item = String>>(flags: I) -> Self {
        Self(flags.into_iter().collect())
    }
}
