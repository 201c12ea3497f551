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

    /// Whether a user chose the words of its message. Other messages tell of the run, and so change with shrinking.
    pub fn has_users_words(&self) -> bool {
        self.is_of_own_check() && !self.is_overdue()
    }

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
        match self.download()? {
            (Origin::Registry, path) => Some(path.into()),
            (Origin::Git, path) => Some(format!("{}-{}", self.dependency()?, path.split_once('/')?.1)),
        }
    }

    /// The package that the file belongs to, if cargo downloaded it. One from a registry is named with its version. With
    /// cargo's `trim-paths`, all that names one from git is a hash of its address.
    pub fn dependency(&self) -> Option<&str> {
        let (origin, path) = self.download()?;
        let folder = path.split('/').next()?;
        Some(folder.rsplit_once('-').filter(|_| origin == Origin::Git).map_or(folder, |(name, _hash)| name))
    }

    /// Where cargo downloaded it from, and its path from the folder of its package or repository.
    fn download(&self) -> Option<(Origin, &str)> {
        let after =
            |cache, trimmed| self.file.split_once(cache).map(|it| it.1).or(self.file.strip_prefix(trimmed));
        match after("/registry/src/", "/cargo/registry/") {
            Some(index_and_path) => Some((Origin::Registry, index_and_path.split_once('/')?.1)),
            None => Some((Origin::Git, after("/git/checkouts/", "/cargo/git/")?)),
        }
    }
}

#[derive(PartialEq)]
enum Origin {
    Registry,
    Git,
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

#[test]
fn a_dependency_is_known_whether_or_not_cargo_trims_its_paths() {
    for (folder, expected) in [
        ("/home/ada/.cargo/registry/src/index-19cf/a-b-1.0.0", Some(("a-b-1.0.0", "a-b-1.0.0/src/lib.rs"))),
        ("/cargo/registry/src/index-19cf/a-b-1.0.0", Some(("a-b-1.0.0", "a-b-1.0.0/src/lib.rs"))),
        ("/cargo/registry/19cf/a-b-1.0.0", Some(("a-b-1.0.0", "a-b-1.0.0/src/lib.rs"))),
        ("/cargo/git/checkouts/a-b-9813/5a7c", Some(("a-b", "a-b-5a7c/src/lib.rs"))),
        ("/cargo/git/9813/5a7c", Some(("9813", "9813-5a7c/src/lib.rs"))),
        ("/cargo/deps/own-0.1.0", None),
        ("/home/ada/cargo/registry/19cf/own", None),
    ] {
        let at = Location { file: format!("{folder}/src/lib.rs"), line: 1, column: 1 };
        assert_eq!(at.dependency().zip(at.downloaded_file().as_deref()), expected, "{folder}");
    }
}
