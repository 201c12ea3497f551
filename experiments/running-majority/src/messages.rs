//! Calls between processes, and the incarnations that every message carries.

use crate::options::{Options, Part};
use crate::world::{Ballot, Disk, Entry, Id, Known, Log, Role, Slot, Violation, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Call {
    Vote,
    Append,
    Ask,
    Survey,
    SurveyAgain,
    Copy,
    Resume,
}

#[derive(Clone, Copy, PartialEq, Hash)]
pub struct Message {
    pub call: Call,
    pub is_reply: bool,
    pub from: Id,
    /// `None` once its process has ended. The message can still arrive.
    pub sender: Option<Slot>,
    pub to: Slot,
    /// What it says of its sender.
    pub disk: Disk,
    /// The ballot of the request that it answers.
    pub asked_in: Ballot,
    pub runs: bool,
    /// Whether its sender runs, or has announced itself to every peer.
    pub is_ready: bool,
    pub vouches: Entry,
    /// The ranks that its sender met when it rejoined, if it runs.
    pub met: Known,
}

impl World {
    pub fn request(&self, call: Call, from: Slot, to: Slot) -> Message {
        let own = self.machine(from);
        let disk = match call {
            Call::Vote | Call::Append => own.disk,
            _ => Disk { vote: 0, log: Log::default(), synced: 0, ..own.disk },
        };
        let (disk, met, runs) = (Disk { ran_as: 0, ..disk }, own.met, own.runs());
        let (asked_in, is_ready, vouches) = Default::default();
        Message {
            call,
            is_reply: false,
            from: own.owner,
            sender: Some(from),
            to,
            disk,
            asked_in,
            runs,
            is_ready,
            vouches,
            met,
        }
    }

    /// Delivers a message, and returns the reply to a request, if there is one and its caller lives.
    pub fn deliver(&mut self, message: &Message, o: &Options) -> Result<Option<Message>, Violation> {
        if message.call == Call::Ask {
            return Ok(self.ask(message, o));
        }
        if !self.accepts(message, o) || !self.learn(message, o) {
            return Ok(None);
        }
        if message.is_reply {
            match message.call {
                Call::Vote | Call::Append => self.count(message, o)?,
                _ => self.take_answer(message, o)?,
            }
            return Ok(None);
        }
        let reply = match message.call {
            Call::Vote | Call::Append => self.follow(message, o),
            _ => self.answer(message, o),
        };
        if reply.is_some() && message.call == Call::Append && self.would_lose(message.disk) && !o.lost_ballot
        {
            return Err("a leader that lacks a saved entry is followed");
        }
        Ok(reply.zip(message.sender).map(|(reply, to)| Message { to, is_reply: true, ..reply }))
    }

    /// A later incarnation is believed only if it answers at its coordinator's address.
    fn accepts(&self, message: &Message, o: &Options) -> bool {
        let (own, from) = (self.machine(message.to), usize::from(message.from));
        let is_at_its_address = message.sender == Some(self.at_address(message.to, message.from, o));
        let is_served = message.is_reply
            || match message.call {
                Call::Vote | Call::Append => own.runs(),
                Call::Resume if !is_at_its_address && o.has(Part::WitnessAddress) => false,
                Call::Resume => own.runs() || own.role == Role::Resuming,
                _ => own.runs() || own.role == Role::Rejoining,
            };
        let is_a_survey = !message.is_reply && matches!(message.call, Call::Survey | Call::SurveyAgain);
        let is_checked = is_a_survey && o.asking && o.has(Part::CheckingSurveys);
        let are_strangers = o.acquaintance
            && own.runs()
            && message.runs
            && !World::are_acquainted(
                (own.owner, own.incarnation(), own.met),
                (message.from, message.disk.known[from], message.met),
            );
        is_served
            && !are_strangers
            && match message.disk.known[from].cmp(&own.disk.known[from]) {
                std::cmp::Ordering::Less => !o.has(Part::Fencing),
                std::cmp::Ordering::Equal => is_at_its_address || !is_checked,
                std::cmp::Ordering::Greater => is_at_its_address,
            }
    }

    /// Takes in the incarnations that a message names. Returns false if one of them replaces the receiver.
    fn learn(&mut self, message: &Message, o: &Options) -> bool {
        for id in (0..o.voters).filter(|&id| id == message.from || o.has(Part::Gossip)) {
            let (own, index) = (self.at(message.to), usize::from(id));
            if message.disk.known[index] <= own.disk.known[index] {
                continue;
            }
            if id == own.owner {
                self.end_calls(message.to);
                self.at(message.to).take_role(Role::Fenced);
                return false;
            }
            own.disk.known[index] = message.disk.known[index];
            own.marker = 0;
            own.read.take_if(|_| o.has(Part::DroppingReads));
            if own.role == Role::Resuming {
                own.mark.known[index] = message.disk.known[index];
            }
            if o.has(if own.runs() { Part::DroppingVotes } else { Part::DroppingAnswers }) {
                let had_counted = own.counted >> id & 1 == 1;
                (own.counted, own.running) = (own.counted & !(1 << id), own.running & !(1 << id));
                own.acks[index] = 0;
                if had_counted {
                    (own.second, own.vouched) = (0, 0);
                    self.end_second_round(message.to);
                }
            }
        }
        true
    }

    /// Answers that were asked for before the first round was complete again do not belong to the second.
    fn end_second_round(&mut self, asker: Slot) {
        for message in self.held.iter_mut().flatten().filter(|it| it.call == Call::SurveyAgain) {
            if Some(asker) == if message.is_reply { Some(message.to) } else { message.sender } {
                message.call = Call::Survey;
            }
        }
    }

    /// A process has ended. Replies to it are lost with its connections, and requests may reach its successor.
    pub fn end_calls(&mut self, slot: Slot) {
        for held in &mut self.held {
            held.take_if(|message| message.is_reply && message.to == slot);
            held.iter_mut().for_each(|message| _ = message.sender.take_if(|sender| *sender == slot));
        }
    }
}
