//! The size and length of a run of the stock scenario that names neither.
//!
//! Most races need two or three nodes, and are cheapest to meet among few. Some bugs show only above a dozen nodes, and
//! some only in a long run. So the mix divides processor time among all of these, which makes most runs small. See
//! `journal/mix-of-sizes.md`.

use seedbed_node::secs;
use seedbed_sim::Dice;
use std::ops::RangeInclusive;
use std::time::Duration;

/// Runs of about one size and length.
struct Class {
    nodes: RangeInclusive<u32>,
    duration: Duration,
    /// Its percentage of the processor time.
    share: u64,
    /// What one run costs, where the cheapest cost 1.
    cost: u64,
}

const SHORT: Duration = secs(10);
const LONG: Duration = secs(60);

const MIX: [Class; 7] = [
    Class { nodes: 3..=6, duration: SHORT, share: 16, cost: 1 },
    Class { nodes: 3..=6, duration: LONG, share: 16, cost: 4 },
    Class { nodes: 7..=14, duration: SHORT, share: 14, cost: 3 },
    Class { nodes: 7..=14, duration: LONG, share: 6, cost: 13 },
    Class { nodes: 15..=30, duration: SHORT, share: 25, cost: 10 },
    Class { nodes: 31..=50, duration: SHORT, share: 15, cost: 22 },
    Class { nodes: 15..=50, duration: LONG, share: 8, cost: 66 },
];

impl Class {
    /// How often it is drawn, relative to the others.
    fn weight(&self) -> u64 {
        self.share * 1000 / self.cost
    }
}

/// The number of nodes and the duration for a seed.
pub(super) fn draw(seed: u64) -> (u32, Duration) {
    // Multiples of the golden ratio lie evenly, so even a short stretch of seeds has the classes in proportion.
    const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
    let total: u64 = MIX.iter().map(Class::weight).sum();
    let (point, mut end) = (((seed.wrapping_mul(GOLDEN) >> 32) * total) >> 32, 0);
    let holds_point = |class: &&Class| {
        end += class.weight();
        point < end
    };
    let Class { nodes, duration, .. } = MIX.iter().find(holds_point).expect("the point is below the total");
    let spread = nodes.end() - nodes.start() + 1;
    (nodes.start() + Dice::new(seed, "size").below(spread.into()) as u32, *duration)
}

#[test]
fn any_thousand_seeds_in_a_row_divide_their_cost_by_the_shares() {
    for first in [0, 77_777, u64::MAX - 1000] {
        let drawn = Vec::from_iter((first..first + 1000).map(draw));
        let costs = MIX.map(|class| {
            let own = drawn
                .iter()
                .filter(|(nodes, duration)| class.nodes.contains(nodes) && class.duration == *duration);
            own.count() as u64 * class.cost
        });
        for (class, cost) in MIX.iter().zip(costs) {
            assert!((100 * cost / costs.iter().sum::<u64>()).abs_diff(class.share) <= 3, "{costs:?}");
        }
    }
}
