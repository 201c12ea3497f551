//! The choices that are on offer.

use std::collections::BTreeSet;

use seedbed_format::schedule::{Decision, KeptWrite};
use seedbed_format::search::Choice;
use seedbed_format::{EventId, NodeId};

use seedbed_machine::disk::Operation;

/// A search is told of no more options of one choice than this.
pub(super) const OPTIONS_MAX: u64 = 10_000;

/// The choices that have been made since the search's recorder last took them.
#[derive(Default)]
pub(crate) struct Offers {
    pub are_wanted: bool,
    pub choices: Vec<Choice>,
    pub gaps: BTreeSet<String>,
}

impl Offers {
    pub(super) fn add(&mut self, options: impl IntoIterator<Item = Option<Decision>>, taken: usize) {
        if self.are_wanted {
            self.choices.push(Choice {
                options: options.into_iter().collect(),
                taken,
                is_fault: false,
                tie: None,
            });
        }
    }

    pub(super) fn add_kill(&mut self, node: NodeId, restart: EventId, is_kill: bool) {
        self.add([None, Some(Decision::Killed { node, restart })], is_kill.into());
    }

    /// Offers to keep or lose each unsynced write, whole.
    pub(super) fn add_writes(
        &mut self,
        node: NodeId,
        unsynced: &[Operation],
        is_kept: impl Fn(EventId) -> bool,
    ) {
        for write in unsynced {
            let writes = vec![KeptWrite { id: write.id, length: write.reach.length() }];
            self.add([None, Some(Decision::Kept { node, writes })], is_kept(write.id).into());
        }
    }

    /// Offers to tear one of the kept writes. `tears` has each way of doing so, and `is_listed` knows the one that was taken.
    pub(super) fn add_tears(
        &mut self,
        node: NodeId,
        tears: impl Iterator<Item = KeptWrite>,
        is_listed: impl Fn(&KeptWrite) -> bool,
    ) {
        if !self.are_wanted {
            return;
        }
        let tears: Vec<_> = tears.take(OPTIONS_MAX as usize).collect();
        if tears.len() as u64 == OPTIONS_MAX {
            self.gaps
                .insert(format!("it tried only the first {OPTIONS_MAX} ways in which a crash tears a write"));
        }
        if !tears.is_empty() {
            let taken = tears.iter().position(is_listed).map_or(0, |place| place + 1);
            let options = tears.into_iter().map(|tear| Some(Decision::Kept { node, writes: vec![tear] }));
            self.add([None].into_iter().chain(options), taken);
        }
    }

    /// Offers the order of a release as one choice for each place. `held` is in the order of sending.
    pub(super) fn add_order(&mut self, held: &[EventId], order: &[EventId]) {
        for place in (0..order.len() - 1).take_while(|_| self.are_wanted).collect::<Vec<_>>() {
            let rest: Vec<_> = held.iter().filter(|id| !order[..place].contains(id)).collect();
            let option = |&&next| {
                Some(Decision::Order { oldest: held[0], first: [&order[..place], &[next]].concat() })
            };
            let taken =
                rest.iter().position(|&&id| id == order[place]).expect("an order has each datagram once");
            self.add(rest.iter().map(option), taken);
        }
    }
}
