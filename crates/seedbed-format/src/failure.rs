//! A check that failed, and where.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::clip::clipped;
use crate::group::Signature;
use crate::ids::NodeId;

/// A failed check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// The check's name.
    pub check: String,
    /// The way in which it failed, free of names, times and counts.
    pub cause: String,
    /// What led to the failure, in phrases that are equally free of them. They tell apart bugs that have one cause.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub circumstances: Vec<String>,
    /// The earlier event that it is about, such as the request whose deadline passed, as its position in the event log.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub subject: Option<u64>,
    /// What was expected and what was seen.
    pub message: String,
    /// The nodes concerned.
    pub nodes: Vec<NodeId>,
    /// The check's line, or the offending one.
    pub location: Option<Location>,
}

impl Failure {
    /// The check that fails when a node's code panics.
    pub const NO_PANIC: &str = "no-panic";
    /// The check that fails when the scenario's code panics.
    pub const SCENARIO_COMPLETES: &str = "scenario-completes";
    /// The check that fails when a node does something that is refused.
    pub const NO_ESCAPE: &str = "no-escape";
    /// The check that fails when a node's threads wait for each other for good.
    pub const NO_DEADLOCK: &str = "no-deadlock";

    /// Whether one of the simulator's own checks says that something did not happen in time.
    pub fn is_overdue(&self) -> bool {
        ["the deadline passed", "it had no witness", "its window never opened", "a gate caught nothing"]
            .contains(&self.cause.as_str())
    }

    /// Its check and its cause as an artifact or a verdict has them, where long ones are cut.
    pub fn stored_check_and_cause(&self) -> (String, String) {
        (clipped(&self.check), clipped(&self.cause))
    }

    /// What other failures of the same bug are expected to share with it. Shrinking preserves this.
    pub fn signature(&self) -> Signature {
        let Self { check, cause, circumstances, .. } = self.clone();
        Signature { check, cause, circumstances }
    }

    /// How the first circumstance of a panic or of an unnamed wait begins. The rest names its place, in a way
    /// that depends on no profile and outlives edits of other statements.
    pub const AT_SITE: &str = "at site ";

    /// What comes between that and a digest of the failure's words. Builds of release 0.4.0 give neither.
    pub const BEFORE_WORDS: char = '#';

    /// How it begins if the build cannot tell the failure's place at all.
    pub const AT_UNKNOWN_SITE: &str = "at site unknown";

    /// How the name of a site begins if it may stand for several places, as the call of a macro does.
    pub const SHARED: &str = "shared ";

    /// Whether it is a failure of a scenario's own check, as opposed to a kit's or the simulator's.
    pub fn is_of_own_check(&self) -> bool {
        self.location.is_some()
            && ![Self::NO_PANIC, Self::NO_ESCAPE, Self::NO_DEADLOCK].contains(&self.check.as_str())
    }
}

/// A place in the user's source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// The path, as the compiler gave it.
    pub file: String,
    /// From 1.
    pub line: u32,
    /// From 1.
    pub column: u32,
}

impl Location {
    /// The file's package, its version or revision, and its path in that, if cargo downloaded it.
    pub fn downloaded_file(&self) -> Option<String> {
        let inner = |cache| Some(self.file.split_once(cache)?.1.split_once('/')?.1);
        let from_git = || Some(format!("{}-{}", self.dependency()?, inner("/git/checkouts/")?));
        inner("/registry/src/").map(String::from).or_else(from_git)
    }

    /// The package that the file belongs to, if cargo downloaded it. One from a registry is named with its version.
    pub fn dependency(&self) -> Option<&str> {
        match self.file.split_once("/registry/src/") {
            Some((_, index_and_rest)) => index_and_rest.split('/').nth(1),
            None => Some(self.file.split_once("/git/checkouts/")?.1.split('/').next()?.rsplit_once('-')?.0),
        }
    }
}

impl From<&std::panic::Location<'_>> for Location {
    fn from(location: &std::panic::Location<'_>) -> Self {
        Self { file: location.file().into(), line: location.line(), column: location.column() }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}:{}", self.file, self.line, self.column)
    }
}
