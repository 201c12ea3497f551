//! Raft, and the retirement of one coordinator of three. An append carries the leader's whole log.

use crate::messages::{Call, Message};
use crate::options::{Evidence, Options};
use crate::world::{Ballot, Disk, Kind, Machine, Role, Slot, Violation, World, members};

impl World {
    pub fn campaign(&mut self, slot: Slot, ballot: Ballot) {
        let own = self.at(slot);
        own.take_role(Role::Candidate);
        own.disk.vote = ballot;
        self.ballot_owners[usize::from(ballot)] = Some(own.owner);
    }

    pub fn propose(&mut self, slot: Slot, kind: Kind, o: &Options) {
        self.entries += 1;
        let serial = self.entries;
        self.kinds[usize::from(serial)] = kind;
        if o.evidence == Some(Evidence::Log) {
            self.claims[usize::from(serial)] = self.machine(slot).committed;
        }
        let Machine { disk, marker, .. } = self.at(slot);
        *marker = if kind == Kind::Marker { disk.log.len() + 1 } else { *marker };
        disk.log.0[usize::from(disk.log.len())] = disk.vote << 4 | serial;
    }

    /// The changes of the voters that this leader may propose.
    pub fn changes(&self, slot: Slot, o: &Options) -> Vec<Kind> {
        let own = self.machine(slot);
        let (_, kind, end) = self.roster(own.disk.log);
        let has_saved = self.saved_in == own.disk.vote || own.disk.vote == 1;
        let peers = || members(o.everyone() & !(1 << own.owner));
        match kind {
            _ if !o.retirement || !has_saved || !self.saved.holds(own.disk.log.prefix(end)) => vec![],
            Kind::Retire(id) => vec![Kind::Recall(id)],
            Kind::Recall(id) => {
                let all_hold = peers().all(|peer| peer == id || own.acks[usize::from(peer)] >= end);
                let is_surveyed = self.machine(id).disk.known == own.disk.known;
                [Kind::Retire(id)]
                    .into_iter()
                    .chain((all_hold && is_surveyed).then_some(Kind::Promote))
                    .collect()
            }
            _ => peers().map(Kind::Retire).collect(),
        }
    }

    /// Answers a candidate or a leader, if it is accepted.
    pub fn follow(&mut self, request: &Message, o: &Options) -> Option<Message> {
        let sure = self.evidence(self.machine(request.to).disk);
        let (own, theirs) = (self.at(request.to), request.disk);
        if theirs.vote < own.disk.vote
            || request.call == Call::Append && o.evidence.is_some() && !theirs.log.holds(sure)
            || request.call == Call::Vote && theirs.log.last() < own.disk.log.last()
        {
            return None;
        }
        own.take_role(Role::Follower);
        own.disk.vote = theirs.vote;
        if request.call == Call::Append {
            own.disk.log.merge(theirs.log);
        }
        let disk = Disk { log: theirs.log, ..own.disk };
        Some(Message { disk, asked_in: theirs.vote, ..self.request(request.call, request.to, 0) })
    }

    /// Takes in a vote or an acknowledgement.
    pub fn count(&mut self, reply: &Message, o: &Options) -> Result<(), Violation> {
        let own = self.at(reply.to);
        match (reply.call, own.role) {
            _ if reply.asked_in != own.disk.vote => {}
            (Call::Vote, Role::Candidate) => {
                own.counted |= 1 << reply.from;
                if own.counted.count_ones() + 1 >= o.majority() {
                    own.take_role(Role::Leader);
                }
            }
            (Call::Append, Role::Leader) => {
                let acked = &mut own.acks[usize::from(reply.from)];
                *acked = reply.disk.log.len().max(*acked);
                if let Some((owed, confirmed)) = &mut own.read {
                    *confirmed |= 1 << reply.from;
                    let (owed, is_confirmed) = (*owed, confirmed.count_ones() + 1 >= o.majority());
                    if own.read.take_if(|_| is_confirmed).is_some() {
                        let log = own.disk.log;
                        if !log.holds(self.saved.prefix(owed)) {
                            return Err("a read lacks a saved entry");
                        }
                    }
                }
                return self.commit(reply.to, o);
            }
            _ => {}
        }
        Ok(())
    }

    fn commit(&mut self, slot: Slot, o: &Options) -> Result<(), Violation> {
        let own = *self.machine(slot);
        for end in 1..=own.disk.log.len() {
            let has = |&id: &u8| id == own.owner || own.acks[usize::from(id)] >= end;
            let holders =
                Vec::from_iter((0..o.voters).filter(has).filter(|&id| self.is_voter(own.disk.log, id)));
            let log = own.disk.log.prefix(end);
            if log.last().0 != own.disk.vote || holders.len() < o.majority() as usize {
                continue;
            }
            let is_first = self.saved_in != own.disk.vote;
            let leader = self.at(slot);
            match o.evidence {
                Some(Evidence::State) if is_first => leader.disk.synced = leader.disk.synced.max(end),
                Some(Evidence::Log) => leader.committed = leader.committed.max(end),
                _ => {}
            }
            // An entry that was proposed before a rank rose is answered only after a later one.
            let serial = usize::from(log.0[usize::from(end - 1)] & 15);
            let is_marked = own.marker != 0 && self.claims[serial] >= own.marker;
            if self.saved.holds(log) || o.evidence == Some(Evidence::Log) && !is_marked {
                continue;
            }
            if !log.holds(self.saved) {
                return Err("two entries are saved in one place");
            }
            (self.saved, self.saved_in) = (log, own.disk.vote);
            holders.into_iter().for_each(|id| self.relied_on[usize::from(id)] = end);
        }
        Ok(())
    }
}
