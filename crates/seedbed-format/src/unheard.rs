//! Traffic that went nowhere.

use serde::{Deserialize, Serialize};

use crate::ids::NodeId;

/// All of an attempt's traffic of one kind that went nowhere.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unheard {
    /// What it was, in the plural, such as `ipv6 sends`.
    pub kind: String,
    /// How often it happened.
    pub count: u64,
    /// The sender of the first, which serves as an example.
    pub from: NodeId,
    /// The address or the name that the example was for.
    pub to: String,
}
