//! Every step that can come next, and its effect.

use crate::machines::{On, Skew};
use crate::messages::{Call, Message};
use crate::options::{Evidence, Options, Part, Returns};
use crate::world::{Ballot, Id, Kind, Role, Slot, Violation, World};

/// What becomes of a call.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Prompt,
    ReplyLost,
    RequestHeld,
    ReplyHeld,
    /// The receiver crashes between writing its disk and its mark.
    Torn,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Campaign(Slot, Ballot),
    Propose(Slot, Kind),
    Call {
        call: Call,
        from: Slot,
        to: Slot,
        fate: Fate,
    },
    /// A held message arrives. It stays held, and so may arrive again.
    Deliver {
        held: u8,
        fate: Fate,
    },
    /// A process resumes without asking anyone.
    Resume(Slot),
    Read(Slot),
    BackUp(Slot),
    /// A process that has just started has a file that leads to the replaced machines.
    StaleFile(Slot),
    Crash(Slot, On, Skew),
    Reboot(Slot, On, Skew),
    Replace {
        id: Id,
        on: On,
        lives: bool,
        skew: Skew,
    },
    /// The address leads to this replaced machine again.
    Return {
        to: Slot,
        other_lives: bool,
    },
}

impl World {
    pub fn actions(&self, o: &Options, out: &mut Vec<Action>) {
        out.clear();
        let may_restart = self.restarts < o.restarts;
        for slot in self.slots() {
            self.steps_of_a_process(slot, o, out);
            if may_restart {
                self.faults(slot, o, out);
            }
            let own = self.machine(slot);
            let has_just_started = matches!(own.role, Role::Asking | Role::Rejoining) && own.counted == 0;
            let stale = self.machines.iter().filter(|it| it.is_stale).count();
            if slot < o.voters && has_just_started && !own.is_stale && stale < o.stale_files {
                out.push(Action::StaleFile(slot));
            }
            if slot >= o.voters
                && o.returns != Returns::Nothing
                && (!own.lives_on || o.returns == Returns::Living)
            {
                out.extend(
                    self.may_live(slot, o).map(|other_lives| Action::Return { to: slot, other_lives }),
                );
            }
        }
        for (held, message) in (0..).zip(self.held).filter_map(|(index, held)| Some((index, held?))) {
            out.push(Action::Deliver { held, fate: Fate::Prompt });
            if !message.is_reply {
                out.push(Action::Deliver { held, fate: Fate::ReplyHeld });
            }
        }
    }

    fn steps_of_a_process(&self, from: Slot, o: &Options, out: &mut Vec<Action>) {
        let own = self.machine(from);
        let votes = |id| self.is_voter(own.disk.log, id);
        if own.runs() && votes(own.owner) {
            let is_free =
                |&ballot: &Ballot| self.ballot_owners[usize::from(ballot)].is_none_or(|it| it == own.owner);
            let ballots = (own.disk.vote.max(1) + 1..=1 + o.ballots).filter(is_free);
            out.extend(ballots.map(|ballot| Action::Campaign(from, ballot)));
        }
        if own.role == Role::Leader && self.entries < o.entries {
            let write = match o.evidence {
                Some(Evidence::Log) if own.marker == 0 => Some(Kind::Marker),
                Some(Evidence::Log) if own.committed < own.marker => None,
                _ => Some(Kind::Verdict),
            };
            out.extend(self.changes(from, o).into_iter().chain(write).map(|it| Action::Propose(from, it)));
        }
        // Only answers to later requests confirm a read.
        let is_earlier = |it: &Message| it.call == Call::Append && (it.to == from || it.sender == Some(from));
        if o.reads && own.role == Role::Leader && !self.held.iter().flatten().any(is_earlier) {
            out.push(Action::Read(from));
        }
        if own.role == Role::Resuming && !o.has(Part::Witnesses) && from < o.voters {
            out.push(Action::Resume(from));
        }
        // Raft's connections may lead to replaced machines. A process that starts has only the addresses.
        for to in self.slots().filter(|&to| self.machine(to).owner != own.owner) {
            let peer = self.machine(to);
            let is_at_its_address = to == self.at_address(from, peer.owner, o);
            let of_raft = match own.role {
                _ if !votes(peer.owner) || !peer.runs() && o.late == 0 => None,
                Role::Candidate => Some(Call::Vote),
                Role::Leader => Some(Call::Append),
                _ => None,
            };
            for call in own.calls_to_start(peer.owner, o).filter(|_| is_at_its_address).chain(of_raft) {
                let may_tear = o.mark && peer.runs() && self.restarts < o.restarts;
                let fates = [
                    (Fate::Prompt, true),
                    (Fate::ReplyLost, !o.lossless),
                    (Fate::RequestHeld, o.late > 0),
                    (Fate::ReplyHeld, o.late > 0),
                    (Fate::Torn, may_tear),
                ];
                out.extend(fates.into_iter().filter(|it| it.1).map(|(fate, _)| Action::Call {
                    call,
                    from,
                    to,
                    fate,
                }));
            }
        }
    }

    fn faults(&self, slot: Slot, o: &Options, out: &mut Vec<Action>) {
        let own = self.machine(slot);
        if slot >= o.voters && !own.lives_on {
            return;
        }
        if o.backups && slot < o.voters {
            out.push(Action::BackUp(slot));
        }
        let skews = 0..=if o.wrong_clocks { self.latest[usize::from(own.owner)] } else { 0 };
        for on in [On::Same, On::Empty, On::First, On::Backup]
            .into_iter()
            .filter(|&on| self.disk(slot, on).is_some())
        {
            for skew in skews.clone() {
                out.push(Action::Reboot(slot, on, skew));
                if o.mark || !o.progress.is_empty() {
                    out.push(Action::Crash(slot, on, skew));
                }
                if slot < o.voters && self.slots().count() < usize::from(o.voters + o.replaced) {
                    out.extend(self.may_live(slot, o).map(|lives| Action::Replace {
                        id: slot,
                        on,
                        lives,
                        skew,
                    }));
                }
            }
        }
    }

    /// Whether one more replaced process may live on, besides that at `slot`. A majority of them would be a cluster of
    /// their own, which nothing could stop.
    fn may_live(&self, slot: Slot, o: &Options) -> impl Iterator<Item = bool> + use<> {
        let living = self.slots().filter(|&other| other != slot && self.machine(other).lives_on).count();
        [false, true].into_iter().take(if living + 1 < o.majority() as usize { 2 } else { 1 })
    }

    pub fn apply(&mut self, action: Action, o: &Options) -> Result<(), Violation> {
        match action {
            Action::Campaign(slot, ballot) => self.campaign(slot, ballot),
            Action::Propose(slot, kind) => self.propose(slot, kind, o),
            Action::Read(slot) => self.at(slot).read = Some((self.saved.len(), 0)),
            Action::StaleFile(slot) => self.at(slot).is_stale = true,
            Action::Call { call, from, to, fate } => self.send(self.request(call, from, to), fate, o)?,
            Action::Deliver { held, fate } => {
                self.send(self.held[usize::from(held)].expect("it was offered"), fate, o)?
            }
            Action::Resume(slot) => self.open_if_ready(slot, o)?,
            Action::BackUp(slot) => self.backup = Some((slot, self.machine(slot).disk)),
            Action::Crash(slot, on, skew) => self.restart(slot, on, false, skew, o),
            Action::Reboot(slot, on, skew) => self.restart(slot, on, true, skew, o),
            Action::Replace { id, on, lives, skew } => self.replace(id, on, lives, skew, o),
            Action::Return { to, other_lives } => self.give_address_to(to, other_lives, o),
        }
        self.restarts +=
            u8::from(matches!(action, Action::Crash(..) | Action::Reboot(..) | Action::Replace { .. }));
        // What they saved would be at no address, and so pass for a loss of every copy.
        if self.machines[o.voters.into()..].iter().filter(|it| it.runs()).count() >= o.majority() as usize {
            return Err("a majority of replaced processes run");
        }
        if o.no_forks {
            let highest = (0..o.voters).map(|id| self.machine(id).disk.vote).max().unwrap_or(0);
            let used = (highest + 1..8).filter(|&ballot| self.ballot_owners[usize::from(ballot)].is_some());
            self.forgotten |= used.map(|ballot| 1 << ballot).sum::<u8>();
        }
        if self.is_beyond_the_promise(o) { Ok(()) } else { self.check_leaders(o) }
    }

    fn send(&mut self, message: Message, fate: Fate, o: &Options) -> Result<(), Violation> {
        if fate == Fate::RequestHeld {
            self.hold(message, o);
            return Ok(());
        }
        let before = self.machine(message.to).disk;
        let reply = self.deliver(&message, o)?;
        let is_answered = fate == Fate::Prompt || fate == Fate::Torn && !o.has(Part::MarkBeforeReply);
        match reply {
            Some(reply) if is_answered => drop(self.deliver(&reply, o)?),
            Some(reply) if fate == Fate::ReplyHeld => self.hold(reply, o),
            _ => {}
        }
        if fate == Fate::Torn && self.machine(message.to).runs() {
            self.restarts += 1;
            self.crash_before_the_mark(message.to, before, o);
        }
        Ok(())
    }

    /// The message that has been held longest makes way.
    fn hold(&mut self, message: Message, o: &Options) {
        self.held[..o.late.into()].rotate_right(1);
        self.held[0] = Some(message);
    }
}
