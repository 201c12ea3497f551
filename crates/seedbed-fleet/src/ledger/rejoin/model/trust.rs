//! Whose messages count in the model: the counterpart of `peers::fencing`.

use std::cmp::Ordering;

use super::Shortcut;
use super::cluster::{ClusterModel, Slot};
use super::process::ModelProcess;
use crate::ledger::ranks::{Known, Rank, are_strangers};
use crate::wire::CoordinatorId;

impl ClusterModel {
    pub fn known(&self, slot: Slot) -> &Known {
        self.processes[slot].ranks.known()
    }

    pub fn rank(&self, slot: Slot) -> Rank {
        self.processes[slot].ranks.own()
    }

    /// The process that `slot` reaches at `id`'s address, if it lives.
    pub fn at_address(&self, slot: Slot, id: CoordinatorId) -> Option<Slot> {
        match self.processes[slot].wrong_addresses.get(&id) {
            Some(&process) => (self.size..self.processes.len()).find(|&it| self.rank(it).process == process),
            None => Some(id as usize - 1),
        }
    }

    /// Edits a file so that it leads to `to`. Of two processes that run as one coordinator, one has an old disk. So this
    /// is left out while another coordinator's disk is bad.
    pub fn readdress(&mut self, slot: Slot, to: Slot) {
        let (id, process) = (self.processes[to].id, self.rank(to).process);
        let is_only_fault = self.processes[..self.size].iter().all(|other| !other.bad || other.id == id)
            && self.mistaken.is_none_or(|mistaken| mistaken == id);
        if to < self.size {
            self.processes[slot].wrong_addresses.remove(&id);
        } else if is_only_fault && self.processes[slot].id != id {
            self.processes[slot].wrong_addresses.insert(id, process);
            self.mistaken = Some(id);
        }
    }

    /// That fault is over once nobody is led to a replaced process or counts one, and the right one has caught up.
    pub fn review_mistake(&mut self) {
        let Some(id) = self.mistaken else { return };
        let right = &self.processes[id as usize - 1];
        let highest_vote = self.processes.iter().map(|other| other.disk.vote).max().flatten();
        let longest = (0..self.processes.len()).map(|slot| self.last(slot)).max().flatten();
        let is_right = |other: &ModelProcess| other.ranks.known().of(id) == right.ranks.own();
        if self.processes.iter().all(|other| other.wrong_addresses.is_empty())
            && self.processes[..self.size].iter().all(is_right)
            && (right.disk.vote, self.last(id as usize - 1)) == (highest_vote, longest)
        {
            self.mistaken = None;
        }
    }

    /// Whether the process in `slot` takes a message from this rank of a coordinator to count.
    fn counts(&self, slot: Slot, id: CoordinatorId, rank: Rank) -> bool {
        match rank.cmp(&self.known(slot).of(id)) {
            Ordering::Less => self.takes(Shortcut::NoFencing),
            Ordering::Equal => true,
            Ordering::Greater => self.at_address(slot, id).is_some_and(|there| self.rank(there) == rank),
        }
    }

    /// The counterpart of `Peers::admit`.
    pub fn admit(&mut self, slot: Slot, id: CoordinatorId, theirs: &Known) -> bool {
        if !self.counts(slot, id, theirs.of(id)) {
            return false;
        }
        if !self.known(slot).covers(theirs) {
            let mut news = theirs.clone();
            news.0.retain(|&of, _| of == id || !self.takes(Shortcut::NoGossip));
            news.0.retain(|&of, _| of != self.processes[slot].id || !self.takes(Shortcut::NoFencing));
            let (keeps_promises, own) = (self.takes(Shortcut::KeepPromises), &mut self.processes[slot]);
            own.ranks.learn(&news);
            own.disk.known = own.ranks.known().clone();
            if own.ranks.is_outranked() && own.is_running() {
                self.tally.outranked += 1;
                self.survey_again(slot);
            } else if keeps_promises {
                own.promises = Default::default();
            } else if let Some(vote) = own.disk.vote.filter(|_| own.promises.has_lapsed(own.ranks.known())) {
                self.tally.lapses += 1;
                own.follow(vote);
            }
        }
        !self.processes[slot].ranks.is_outranked()
    }

    /// Whether `a` would refuse `b`, or make anyone who hears both refuse it.
    pub fn outranks(&self, a: Slot, b: Slot) -> bool {
        self.known(a).of(self.processes[b].id) > self.rank(b) && !self.takes(Shortcut::NoFencing)
    }

    pub fn can_meet(&self, a: Slot, b: Slot) -> bool {
        let hears = |slot: Slot, other: Slot| {
            !self.processes[slot].ranks.is_outranked()
                && self.counts(slot, self.processes[other].id, self.rank(other))
        };
        self.processes[a].id != self.processes[b].id
            && hears(a, b)
            && hears(b, a)
            && !self.are_strangers(a, b)
    }

    fn are_strangers(&self, a: Slot, b: Slot) -> bool {
        let [one, other] = [a, b].map(|slot| self.processes[slot].ranks.credentials());
        // A shortcut would mostly make strangers, and so hide its own harm.
        self.shortcut.is_none() && are_strangers((self.processes[a].id, &one), (self.processes[b].id, &other))
    }

    /// Returns whether two processes refuse each other as strangers. Both then rejoin.
    pub fn part_strangers(&mut self, a: Slot, b: Slot) -> bool {
        let counts = |slot, other: Slot| self.counts(slot, self.processes[other].id, self.rank(other));
        if !self.are_strangers(a, b) || !counts(a, b) || !counts(b, a) {
            return false;
        }
        self.survey_again(a);
        self.survey_again(b);
        true
    }

    /// Whether a call from `a` to `b` succeeds. A refusal tells the caller what `b` knows too.
    pub fn meet(&mut self, a: Slot, b: Slot) -> bool {
        let [id_of_a, id_of_b] = [a, b].map(|slot| self.processes[slot].id);
        if id_of_a == id_of_b || self.part_strangers(a, b) {
            return false;
        }
        let is_served = self.admit(b, id_of_a, &self.told(a, b));
        self.admit(a, id_of_b, &self.told(b, a)) && is_served
    }

    /// The ranks that `to` takes from a message of `from`.
    pub fn told(&self, from: Slot, to: Slot) -> Known {
        let (mut known, [sender, receiver]) =
            (self.known(from).clone(), [from, to].map(|it| &self.processes[it]));
        if self.takes(Shortcut::GossipOnlyIfRunning) && !sender.is_running() {
            known.0.retain(|&id, _| id == sender.id || id == receiver.id && !receiver.is_running());
        }
        known
    }

    /// The counterpart of `Peers::renew_rank`, once a peer has reached the process at its address.
    pub fn renew_rank(&mut self, slot: Slot) {
        self.clock += 1;
        let own = &mut self.processes[slot];
        own.ranks.renew(self.clock);
        own.disk.known = own.ranks.known().clone();
        own.surveyed.clear();
    }
}
