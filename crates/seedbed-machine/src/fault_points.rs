//! Which `fault_point!` are true in a node, in a form that each turn can carry.

use seedbed_node::FaultPoint;
use seedbed_node::code_points::ALL;
use serde::{Deserialize, Serialize};

/// A set of the build's fault points. Each is the index in `ALL` of its first use.
#[derive(Clone, Copy, Debug, PartialEq, Hash, Serialize, Deserialize)]
pub struct FaultPoints([u16; Self::MAX]);

impl FaultPoints {
    /// How many it can hold.
    pub const MAX: usize = 16;
    const NONE: u16 = u16::MAX;

    /// The set of these, unless the build lacks one of them or they are too many.
    pub fn of(points: impl IntoIterator<Item = FaultPoint>) -> Option<Self> {
        let mut set = [Self::NONE; Self::MAX];
        for point in points {
            let (index, _) = (0..Self::NONE).zip(ALL.iter()).find(|(_, it)| it.fault == Some(point))?;
            *set.iter_mut().find(|it| [index, Self::NONE].contains(it))? = index;
        }
        set.sort_unstable();
        Some(Self(set))
    }

    pub fn contains(&self, point: FaultPoint) -> bool {
        self.0.iter().take_while(|&&it| it != Self::NONE).any(|&it| ALL[usize::from(it)].fault == Some(point))
    }
}
