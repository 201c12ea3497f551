//! The scenario's own choices, the order of simultaneous events, and the options that an exhaustive search is told of.

use super::Scheduler;
use crate::Dice;
use crate::dice::{Branch, follow};
use crate::disk::Operation;
use crate::queue::{Due, Task};
use crate::record::{NO_NODE, RecordKind};
use crate::world::network::TICK;
use crate::world::timeline::Timeline;
use seedbed_format::schedule::{Decision, KeptWrite};
use seedbed_format::search::Choice;
use seedbed_format::{EventId, NodeId};
use std::collections::BTreeSet;

/// A search is told of no more options of one choice than this.
const OPTIONS_MAX: u64 = 10_000;

/// The choices that have been made since the search's recorder last took them.
#[derive(Default)]
pub(crate) struct Offers {
    pub are_wanted: bool,
    pub choices: Vec<Choice>,
    pub gaps: BTreeSet<String>,
}

impl Offers {
    fn add(&mut self, options: impl IntoIterator<Item = Option<Decision>>, taken: usize) {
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

impl Due {
    /// An id that no other event of the queue has. A healing is queued under the id of the step that made its cut.
    pub fn unique_id(self) -> EventId {
        if self.task == Task::Heal { follow(self.id, Branch::End, 0) } else { self.id }
    }
}

impl Scheduler {
    /// Tells a search, if there is one, of something that it cannot vary.
    pub fn note_gap(&mut self, clause: &str) {
        if self.offers.are_wanted {
            self.offers.gaps.insert(clause.into());
        }
    }

    /// Decides which of `count` options the scenario's choice with this id takes. A replay that does not list the choice
    /// takes the first.
    pub fn choose_option(&mut self, id: EventId, name: &str, count: u64) -> u64 {
        let option = match &self.replay {
            Some(replay) => replay.options.get(&id).copied().filter(|&option| option < count).unwrap_or(0),
            None => Dice::new(id.0, "option").below(count),
        };
        let decision = |option| (option > 0).then_some(Decision::Choice { id, option });
        if let Some(decision) = decision(option) {
            self.applied.push(decision);
        }
        self.offers.add((0..count.min(OPTIONS_MAX)).map(decision), option as usize);
        if self.offers.are_wanted && count > OPTIONS_MAX {
            self.offers.gaps.insert(format!("it tried only the first {OPTIONS_MAX} options of `{name}`"));
        }
        option
    }

    /// Returns the event to handle in place of `due`, which has been taken from the queue. That is `due` itself, unless
    /// the schedule puts another event of the same instant first.
    #[inline]
    pub fn break_tie(&mut self, due: Due, timeline: &mut Timeline) -> Due {
        if self.replay.as_ref().is_none_or(|replay| replay.firsts.is_empty()) {
            return due;
        }
        let mut tied = vec![due];
        tied.extend(std::iter::from_fn(|| timeline.advance(due.time + TICK)));
        // These differ between an attempt of a search and the replay of its decisions, so they take no part.
        let is_rival = |due: &Due| match due.task {
            Task::Promote | Task::Wake => false,
            Task::Step(number) => !self.is_copy_of_declared(number),
            _ => true,
        };
        let rivals: Vec<_> = tied.iter().copied().filter(is_rival).collect();
        let firsts = &mut self.replay.as_mut().expect("it has firsts").firsts;
        let listed = rivals.iter().filter_map(|&due| Some((*firsts.get(&due.unique_id())?, due))).min();
        let first = listed.map_or(due, |(_, first)| first);
        if listed.is_some() && rivals.len() > 1 {
            firsts.remove(&first.unique_id());
            let number = |due: &Due| if let Task::Step(number) = due.task { Some(number) } else { None };
            self.steps.tied.extend(rivals.iter().filter_map(number));
            self.applied.push(Decision::First(first.unique_id()));
            let text = timeline.log.bytes.store(b"the next event to go before the others of its instant");
            timeline.record(first.id, None, NO_NODE, true, RecordKind::Choice(text));
        }
        tied.remove(tied.iter().position(|&due| due == first).expect("it is one of them"));
        tied.into_iter().for_each(|due| timeline.put_back(due));
        first
    }
}
