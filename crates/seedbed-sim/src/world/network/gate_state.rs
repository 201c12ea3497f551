//! A gate, and what it has caught.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use seedbed_format::schedule::{Damage, Forgery};
use seedbed_format::{Location, NodeId};

use crate::condition::pattern::Packets;
use crate::flights::Flight;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Treatment {
    Hold,
    Drop,
    Duplicate,
    Delay(Duration),
    Damage(Damage),
    Forge(Forgery),
}

pub(crate) struct GateState {
    pub packets: Packets,
    pub location: Location,
    pub(super) treatment: Treatment,
    /// How many more datagrams it may catch.
    pub(super) quota: u64,
    pub caught: u64,
    /// Whether it has dropped an answer that is no datagram, such as an acknowledgement.
    pub has_cut_an_answer: bool,
    /// Whether some gate held or dropped a matching datagram before this one had caught any.
    pub(super) was_preempted: bool,
    /// The log's position after the send of each of the latest catches.
    catches: VecDeque<usize>,
    /// The slots of the flights that it holds, oldest first, each with the log's position after its send.
    pub(super) holding: Vec<(u32, usize)>,
    /// The sender of each that it has lately let go, with the positions at which it held that.
    pub(super) let_go: VecDeque<(NodeId, RangeInclusive<usize>)>,
}

impl GateState {
    pub(super) fn new(packets: Packets, treatment: Treatment, location: Location) -> Self {
        Self {
            quota: packets.quota,
            packets,
            location,
            treatment,
            caught: 0,
            has_cut_an_answer: false,
            was_preempted: false,
            catches: VecDeque::new(),
            holding: Vec::new(),
            let_go: VecDeque::new(),
        }
    }

    pub(super) fn copies(&self) -> bool {
        matches!(self.treatment, Treatment::Duplicate | Treatment::Forge(_))
    }

    pub(super) fn drops_whole_path(&self) -> bool {
        self.treatment == Treatment::Drop && self.quota > 0 && self.packets.is_whole_path()
    }

    pub(super) fn matches(&self, flight: &Flight) -> bool {
        let is_hidden = flight.datagram.tcp.is_some()
            && matches!(self.treatment, Treatment::Duplicate | Treatment::Damage(_) | Treatment::Forge(_));
        let is_copied_already = flight.is_copy && self.copies();
        self.quota > 0 && !is_hidden && !is_copied_already && flight.matches(&self.packets)
    }

    /// Counts a datagram whose send lies just before `position`. The log keeps nothing before `log_start`.
    pub(super) fn catch(&mut self, position: usize, log_start: usize) {
        self.quota -= 1;
        self.caught += 1;
        while self.catches.pop_front_if(|oldest| *oldest <= log_start).is_some() {}
        self.catches.push_back(position);
    }

    /// Explains why the gate has caught nothing.
    pub fn why_nothing_was_caught(&self) -> String {
        let packets = &self.packets;
        if self.was_preempted {
            format!("another `hold` or `drop` gate took every datagram that matched {packets}")
        } else if self.quota == 0 && packets.quota > 0 {
            format!("the gate was released or discarded before any datagram matched {packets}")
        } else {
            format!("no datagram matched {packets}")
        }
    }

    /// How many datagrams it had caught by this position of the log.
    pub fn caught_by(&self, position: usize) -> u64 {
        let later = self.catches.len() - self.catches.partition_point(|&catch| catch <= position);
        self.caught - later as u64
    }

    /// Whether it held a datagram of this sender's at this position of the log, and no longer does.
    pub fn has_let_go_since(&self, position: usize, sender: NodeId) -> bool {
        self.let_go.iter().any(|(from, held)| *from == sender && held.contains(&position))
    }

    /// The slots of the flights that it still holds, among those sent by this position of the log.
    pub fn held_by(&self, position: usize) -> impl Iterator<Item = u32> {
        self.holding.iter().take_while(move |&&(_, sent)| sent <= position).map(|&(slot, _)| slot)
    }
}

/// A rule that catches matching datagrams as they are sent, ahead of any strategy.
///
/// Gates compose. The oldest matching [`hold`](crate::Sim::hold) or [`drop`](crate::Sim::drop) takes a datagram. Unless it is
/// dropped, every matching [`delay`](crate::Sim::delay) and [`duplicate`](crate::Sim::duplicate) applies too, and the copies meet
/// the other gates in turn.
///
/// A gate that has caught nothing when the run ends fails it: its race never formed.
#[derive(Clone, Copy, Debug)]
pub struct Gate(pub(crate) usize);
