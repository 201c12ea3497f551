//! Which process each one in the model takes for a coordinator: the counterpart of `peers`.

use super::Shortcut;
use super::cluster::{ClusterModel, Slot};
use super::process::ModelProcess;
use crate::ledger::rejoin::has_turned;
use crate::wire::CoordinatorId;

/// A coordinator, and one of its boots.
pub type Name = (CoordinatorId, u64);

impl ClusterModel {
    fn name(&self, slot: Slot) -> Name {
        (self.processes[slot].id, self.processes[slot].boot)
    }

    /// The process that `slot` reaches at `id`'s address, if it lives.
    fn at_address(&self, slot: Slot, id: CoordinatorId) -> Option<Slot> {
        match self.processes[slot].wrong_addresses.get(&id) {
            Some(&boot) => (self.size..self.processes.len()).find(|&other| self.name(other) == (id, boot)),
            None => Some(id as usize - 1),
        }
    }

    /// Edits a file so that it leads to `to`. Of two processes that run as one coordinator, one has an old disk. So this
    /// is left out while another coordinator's disk is bad.
    pub fn readdress(&mut self, slot: Slot, to: Slot) {
        let (id, boot) = self.name(to);
        let is_only_fault = self.processes[..self.size].iter().all(|other| !other.bad || other.id == id)
            && self.mistaken.is_none_or(|mistaken| mistaken == id);
        if to < self.size {
            self.processes[slot].wrong_addresses.remove(&id);
        } else if is_only_fault && self.processes[slot].id != id {
            self.processes[slot].wrong_addresses.insert(id, boot);
            self.mistaken = Some(id);
        }
    }

    /// That fault is over once nobody is led to a replaced process or trusts one, and the right one has caught up.
    pub fn review_mistake(&mut self) {
        let Some(id) = self.mistaken else { return };
        let right = &self.processes[id as usize - 1];
        let highest_vote = self.processes.iter().map(|other| other.disk.vote).max().flatten();
        let longest = (0..self.processes.len()).map(|slot| self.last(slot)).max().flatten();
        let is_right = |other: &ModelProcess| other.id == id || other.trusted.get(&id) == Some(&right.boot);
        if self.processes.iter().all(|other| other.wrong_addresses.is_empty())
            && self.processes[..self.size].iter().all(is_right)
            && (right.disk.vote, self.last(id as usize - 1)) == (highest_vote, longest)
        {
            self.mistaken = None;
        }
    }

    fn is_new_to(&self, slot: Slot, other: Slot) -> bool {
        let other = &self.processes[other];
        !other.has_ever_rejoined && other.unsurveyed.contains(&self.processes[slot].id)
    }

    /// With right addresses a stranger is harmless, and searches without wrong ones allow more by trusting it.
    fn is_stranger_to(&self, slot: Slot, other: Slot) -> bool {
        let (id, boot) = self.name(other);
        self.has_wrong_addresses
            && !self.takes(Shortcut::TrustStranger)
            && self.is_running(slot)
            && self.processes[slot].trusted.get(&id).is_some_and(|&trusted| trusted != boot)
            && !self.is_new_to(slot, other)
    }

    /// Whether the process in `slot` would accept a message from this boot of a coordinator.
    fn would_trust(&self, slot: Slot, name @ (id, boot): Name) -> bool {
        let own = &self.processes[slot];
        let is_acceptable = |other| self.name(other) == name && !self.is_stranger_to(slot, other);
        own.trusted.get(&id) == Some(&boot)
            || (!own.replaced.contains(&name) && self.at_address(slot, id).is_some_and(is_acceptable))
    }

    /// The counterpart of `Peers::is_current`.
    pub fn identify(&mut self, slot: Slot, name @ (id, boot): Name) -> bool {
        let own = &self.processes[slot];
        if own.trusted.get(&id) == Some(&boot) {
            return true;
        }
        let is_replaced = |name| own.replaced.contains(&name);
        let answering = self.at_address(slot, id).filter(|&other| !is_replaced(self.name(other)));
        let Some(other) = answering.filter(|_| !(self.has_wrong_addresses && is_replaced(name))) else {
            return false;
        };
        if self.is_stranger_to(slot, other) {
            self.tally.strangers += 1;
            self.survey_again(slot);
            let stranger = self.processes[other].boot;
            self.processes[slot].trusted.insert(id, stranger);
            return false;
        }
        let (is_new, current) = (self.is_new_to(slot, other), self.processes[other].boot);
        let own = &mut self.processes[slot];
        *own.turns.entry(id).or_default() += u64::from(own.trusted.get(&id) != Some(&current));
        let earlier = own.trusted.insert(id, current).filter(|&earlier| is_new && earlier != current);
        own.replaced.extend(earlier.map(|earlier| (id, earlier)));
        current == boot
    }

    pub fn can_meet(&self, a: Slot, b: Slot) -> bool {
        let (name_of_a, name_of_b) = (self.name(a), self.name(b));
        name_of_a.0 != name_of_b.0 && self.would_trust(a, name_of_b) && self.would_trust(b, name_of_a)
    }

    /// Whether a call between the two succeeds. If so, each has fenced any process that the other replaced.
    pub fn meet(&mut self, a: Slot, b: Slot) -> bool {
        let can_meet = self.can_meet(a, b);
        // A call that fails can still show either of them a stranger.
        if can_meet || (self.has_wrong_addresses && self.name(a).0 != self.name(b).0) {
            self.identify(a, self.name(b));
            self.identify(b, self.name(a));
        }
        can_meet
    }

    /// With right addresses a turn is harmless, and searches without wrong ones allow more by ignoring it.
    pub fn has_turned(&self, slot: Slot, skipped: Option<CoordinatorId>) -> bool {
        let own = &self.processes[slot];
        self.has_wrong_addresses
            && !self.takes(Shortcut::TurnAfterAsking)
            && has_turned(&own.turns_before, &own.turns, skipped)
    }

    /// The counterpart of `RejoinAttempt::two_processes`.
    pub fn sees_two_processes(&self, slot: Slot, skipped: Option<CoordinatorId>) -> bool {
        let own = &self.processes[slot];
        let theirs = own.trusted_by.iter().filter(|(peer, _)| skipped != Some(**peer)).flat_map(|(_, it)| it);
        let differs = |(id, boot)| own.trusted.get(id).is_some_and(|ours| ours != boot);
        self.has_wrong_addresses
            && !self.takes(Shortcut::NoComparison)
            && theirs.filter(|(id, _)| skipped != Some(**id)).any(differs)
    }
}
