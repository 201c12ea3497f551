//! The `reached!` and `fault_point!` of the nodes' code: which there are, and how often a run has passed each.

use std::collections::{BTreeMap, BTreeSet};

use seedbed_format::Coverage;
use seedbed_machine::fault_points::FaultPoints;
use seedbed_node::FaultPoint;
use seedbed_node::code_points::ALL;

/// Every fault point of the build, in an order that does not depend on how it was linked.
pub(crate) fn fault_points() -> Vec<FaultPoint> {
    BTreeSet::from_iter(ALL.iter().filter_map(|point| point.fault)).into_iter().collect()
}

/// Why a scenario could not switch this point on.
pub(crate) fn refusal_of(point: FaultPoint) -> String {
    if fault_points().contains(&point) {
        return format!(
            "the fault point `{point}` cannot be on, since a node has at most {} on at once",
            FaultPoints::MAX
        );
    }
    let names =
        BTreeSet::from_iter(ALL.iter().filter(|it| it.fault.is_some()).map(|it| format!("`{}`", it.name)));
    let known = if names.is_empty() { "none".into() } else { Vec::from_iter(names).join(", ") };
    format!("the build has no fault point `{point}`. It has {known}")
}

/// How often each has been passed, by its index and by whether it was on.
#[derive(Default)]
pub(crate) struct Passes(BTreeMap<(u32, bool), u64>);

impl Passes {
    pub fn count(&mut self, index: u32, is_on: bool, times: u32) {
        *self.0.entry((index, is_on)).or_default() += u64::from(times);
    }

    /// Adds every point to the situations that a run has `reached`, even if it was never passed.
    pub fn report(&self, reached: &mut BTreeMap<String, u64>) {
        for (index, point) in (0..).zip(ALL.iter()) {
            let states = match point.fault {
                None => &[("reached!: ", false)][..],
                Some(_) => &[("fault_point! off: ", false), (Coverage::FAULT_POINT_ON, true)],
            };
            for &(state, is_on) in states {
                let times = self.0.get(&(index, is_on)).unwrap_or(&0);
                *reached.entry(format!("{state}{}", point.name)).or_default() += times;
            }
        }
    }
}
