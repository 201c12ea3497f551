//! How a process that has started comes to run: by resuming its incarnation, or by rejoining as a new one.

use crate::messages::{Call, Message};
use crate::options::{Options, Part};
use crate::world::{Disk, Entry, Id, Kind, Log, Machine, PLACES, Role, Slot, Violation, World, members};

/// Whether a disk holds all that the mark's incarnation has promised.
pub fn covers(disk: Disk, mark: Disk, owner: Id, o: &Options) -> bool {
    let knows_as_much = disk.known.iter().zip(mark.known).all(|(&ours, marked)| ours >= marked);
    disk.known[usize::from(owner)] == mark.known[usize::from(owner)]
        && (disk.vote >= mark.vote || !o.has(Part::MarkedVote))
        && (disk.log.holds(mark.log) || !o.has(Part::MarkedEntry))
        && (knows_as_much || !o.has(Part::MarkedIncarnations))
        && (disk == mark || o.has(Part::DiskAhead))
}

impl Machine {
    fn has_asked_everyone(&self, o: &Options) -> bool {
        self.counted | 1 << self.owner == o.everyone()
    }

    fn is_in_second_round_with(&self, peer: Id, o: &Options) -> bool {
        (self.has_asked_everyone(o) || self.vouched != 0) && self.counted >> peer & 1 == 1
    }

    fn has_surveyed_enough(&self, o: &Options) -> bool {
        let needed = o.majority() - u32::from(!o.has(Part::ThirdPeer));
        let running = if o.has(Part::OnlyRunning) { self.running } else { self.counted };
        let has_met = |one: Id, other: Id| self.acquaintances[usize::from(one)] >> other & 1 == 1;
        let are_acquainted = !(o.acquaintance && o.has(Part::AcquaintedPeers))
            || members(running).all(|a| members(running).all(|b| a == b || has_met(a, b) || has_met(b, a)));
        let are_enough = o.running && running.count_ones() >= needed
            || self.second | 1 << self.owner == o.everyone()
            || self.second != 0 && self.vouched != 0;
        are_enough && are_acquainted
    }

    /// The calls that a process which does not yet run may make of this peer.
    pub fn calls_to_start(&self, peer: Id, o: &Options) -> impl Iterator<Item = Call> + use<> {
        let lacks = |set: u8| set >> peer & 1 == 0;
        let rejoins = self.role == Role::Rejoining;
        let is_second = self.is_in_second_round_with(peer, o);
        let calls = [
            (self.role == Role::Resuming && lacks(self.running), Call::Resume),
            (self.role == Role::Asking && lacks(self.running), Call::Ask),
            (rejoins && !is_second && lacks(self.running), Call::Survey),
            (
                rejoins && is_second && (lacks(self.second) || o.running && lacks(self.running)),
                Call::SurveyAgain,
            ),
            (rejoins && self.has_surveyed_enough(o) && self.disk.log.last() < self.floor, Call::Copy),
        ];
        calls.into_iter().filter_map(|(is_due, call)| is_due.then_some(call))
    }
}

impl World {
    /// Answers a process that has yet to take a rank, if the address leads to it, or takes in such an answer.
    pub fn ask(&mut self, message: &Message, o: &Options) -> Option<Message> {
        let (slot, own) = (message.to, *self.machine(message.to));
        if !message.is_reply {
            let caller = message.sender.filter(|&it| it == self.at_address(slot, message.from, o))?;
            let reply = Message { is_reply: true, ..self.request(Call::Ask, slot, caller) };
            return (own.role != Role::Fenced).then_some(reply);
        }
        if own.role != Role::Asking {
            return None;
        }
        let (own, peer) = (self.at(slot), 1 << message.from);
        own.heard = own.heard.max(message.disk.known[usize::from(own.owner)]);
        (own.counted, own.running) = (own.counted | peer, own.running | if message.runs { peer } else { 0 });
        let Machine { heard, skew, place, disk: Disk { ran_as, .. }, .. } = *own;
        let is_left_behind =
            ran_as != 0 && ran_as % PLACES == place && heard > ran_as && heard % PLACES != place;
        if own.has_asked_everyone(o) || o.running && own.running.count_ones() >= o.majority() {
            own.was_told |= is_left_behind && !o.has(Part::Places);
            match is_left_behind && o.has(Part::Places) {
                true => own.take_role(Role::Fenced),
                false => self.take_rank(slot, heard, skew),
            }
        }
        None
    }

    pub fn answer(&self, request: &Message, o: &Options) -> Option<Message> {
        let own = self.machine(request.to);
        let reply = Message { runs: own.runs(), ..self.request(request.call, request.to, 0) };
        match request.call {
            Call::Resume => Some(reply),
            Call::Copy => {
                self.is_voter(own.disk.log, request.from).then_some(Message { disk: own.disk, ..reply })
            }
            _ => Some(Message {
                disk: own.disk,
                is_ready: own.runs() || own.has_asked_everyone(o),
                vouches: self.vouched_by(own, request.from),
                ..reply
            }),
        }
    }

    /// The saved retirement of a third coordinator, if that is the latest roster of one that runs.
    fn vouched_by(&self, own: &Machine, asker: Id) -> Entry {
        match self.roster(own.disk.log) {
            (entry, Kind::Retire(id), end)
                if own.runs()
                    && id != asker
                    && id != own.owner
                    && self.saved.holds(own.disk.log.prefix(end)) =>
            {
                entry
            }
            _ => 0,
        }
    }

    pub fn take_answer(&mut self, reply: &Message, o: &Options) -> Result<(), Violation> {
        let is_voter =
            self.is_voter(self.machine(reply.to).disk.log, reply.from) || !o.has(Part::VotingWitness);
        let evidence = [reply.disk, self.machine(reply.to).disk].map(|disk| (disk.log, self.evidence(disk)));
        let (own, peer) = (self.at(reply.to), 1 << reply.from);
        match (own.role, reply.call) {
            (Role::Resuming, Call::Resume) if is_voter => {
                own.counted |= peer;
                own.running |= if reply.runs { peer } else { 0 };
            }
            (Role::Rejoining, Call::Copy)
                if reply.disk.log.last() >= own.floor && own.ahead.holds(own.sure) =>
            {
                own.disk.vote = own.disk.vote.max(reply.disk.vote);
                if own.disk.log.last() < own.floor {
                    own.disk.log.merge(reply.disk.log);
                    // A copy compares the writes too, since a lost history may have used the same ballots.
                    if o.evidence.is_some() && !own.disk.log.holds(reply.disk.log) {
                        own.disk.log = reply.disk.log;
                    }
                }
            }
            (Role::Rejoining, Call::Survey | Call::SurveyAgain) => {
                if o.has(Part::RestoringVote) {
                    own.disk.vote = own.disk.vote.max(reply.disk.vote);
                }
                if o.has(Part::Copying) {
                    own.floor = own.floor.max(reply.disk.log.last());
                }
                for (log, sure) in evidence.into_iter().filter(|_| o.evidence.is_some()) {
                    own.ahead = if log.last() > own.ahead.last() { log } else { own.ahead };
                    if !own.sure.holds(sure) {
                        // No log holds two that part.
                        own.sure = if sure.holds(own.sure) { sure } else { Log([u8::MAX; _]) };
                    }
                }
                if o.acquaintance && !own.has_surveyed_enough(o) {
                    if own.met != reply.disk.known && o.has(Part::Agreement) {
                        (own.running, own.second, own.acquaintances) = Default::default();
                    }
                    own.met = reply.disk.known;
                    let has_met = |&id: &Id| reply.met[usize::from(id)] == reply.disk.known[usize::from(id)];
                    own.acquaintances[usize::from(reply.from)] =
                        (0..o.voters).filter(has_met).filter(|_| reply.runs).map(|id| 1 << id).sum();
                } else if o.acquaintance {
                    return self.open_if_ready(reply.to, o);
                }
                own.running |= if reply.runs { peer } else { 0 };
                if reply.call == Call::SurveyAgain
                    && reply.is_ready
                    && own.is_in_second_round_with(reply.from, o)
                {
                    own.second |= peer;
                    own.vouched = if own.vouched == reply.vouches { own.vouched } else { 0 };
                } else if own.counted & peer == 0 {
                    own.counted |= peer;
                    own.vouched = if own.second == 0 && own.counted == peer { reply.vouches } else { 0 };
                }
            }
            _ => {}
        }
        self.open_if_ready(reply.to, o)
    }

    pub fn open_if_ready(&mut self, slot: Slot, o: &Options) -> Result<(), Violation> {
        let own = self.machine(slot);
        let may_open = match own.role {
            Role::Resuming if !o.has(Part::Witnesses) => true,
            Role::Resuming => {
                own.counted.count_ones() + 1
                    >= if o.has(Part::MajorityOfWitnesses) { o.majority() } else { 2 }
                    && (own.running != 0 || !o.has(Part::RunningWitness))
            }
            Role::Rejoining => {
                own.has_surveyed_enough(o)
                    && own.disk.log.last() >= own.floor
                    && own.ahead.holds(own.sure)
                    && (own.vouched == 0 || own.vouched == self.roster(own.disk.log).0)
            }
            _ => false,
        };
        if may_open {
            if !own.disk.log.holds(self.saved.prefix(own.owed)) {
                return Err("a coordinator runs before it has caught up");
            }
            let own = self.at(slot);
            own.take_role(Role::Follower);
            own.has_returned = false;
            own.disk.ran_as = if o.asking { own.incarnation() } else { 0 };
        }
        Ok(())
    }
}
