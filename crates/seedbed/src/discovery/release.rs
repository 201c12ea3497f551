//! Which of the stock scenario's programs a node is running.

use std::fmt;

/// A type of node, before or after its upgrade.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Release {
    /// The place of the type among those of the stock scenario.
    pub node_type: u32,
    pub is_upgrade: bool,
}

impl Release {
    /// A small number that no other release has.
    pub fn index(self) -> usize {
        2 * self.node_type as usize + usize::from(self.is_upgrade)
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let node = if self.is_upgrade { "an upgraded node" } else { "a node" };
        write!(f, "{node} of type {}", self.node_type + 1)
    }
}
