//! Which cluster a process believes that it is in.
//!
//! A configuration file can be edited, and a quorum is only as good as the list that it is counted from. So both
//! ends of every connection state their [`ClusterIdentity`] before anything else, and hang up if they differ. A
//! coordinator also compares it with the history on its disk. Addresses are no part of it, and may change.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What every process of one cluster must agree on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterIdentity {
    /// Drawn at random by `seedbed cluster init`.
    pub id: String,
    /// How many coordinators there are. Their ids count from 1.
    pub coordinators: usize,
}

impl fmt::Display for ClusterIdentity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let plural = if self.coordinators == 1 { "" } else { "s" };
        write!(f, "cluster {} with {} coordinator{plural}", self.id, self.coordinators)
    }
}

/// Two processes whose files describe different clusters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "its file describes {theirs}, and this process's file describes {ours}; in the file that is wrong, make \
     `cluster.coordinators` list every coordinator that `seedbed cluster init` made, even one that is down, and \
     no other"
)]
pub struct Disagreement {
    /// What this process's file says.
    pub ours: ClusterIdentity,
    /// What the other one's says.
    pub theirs: ClusterIdentity,
}
