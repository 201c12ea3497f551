//! What a build was compiled from.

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
