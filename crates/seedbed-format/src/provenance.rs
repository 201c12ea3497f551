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
