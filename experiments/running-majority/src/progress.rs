//! Progress: once faults end, a set of coordinators that hear only each other must all run, and save an entry.

use crate::actions::{Action, Fate};
use crate::machines::On;
use crate::messages::Call;
use crate::options::{Demand, Options, Part};
use crate::world::{Id, Kind, PLACES, Role, Set, Violation, World, members};

/// Enough to resume, give that up, survey twice, begin again because of another's start, and copy.
const ROUNDS: usize = 8;

impl World {
    pub fn check_progress(&self, o: &Options) -> Result<(), Violation> {
        if o.progress.is_empty() {
            return Ok(());
        }
        // One for which a later process has been started since counts as replaced.
        let is_latest = |&id: &Id| self.machine(id).incarnation() / PLACES == self.latest[usize::from(id)];
        let those = |test: &dyn Fn(&Id) -> bool| (0..o.voters).filter(test).map(|id| 1 << id).sum::<Set>();
        let running = those(&|id| self.machine(*id).runs() && is_latest(id));
        let crashed = those(&|id| self.machine(*id).has_only_crashed && is_latest(id));
        for set in (0..=o.everyone()).filter(|set| set.count_ones() >= o.majority()) {
            let is_demanded = |demand: &&Demand| match demand {
                Demand::Everyone => set == o.everyone(),
                Demand::Running => set & !running == 0,
                Demand::Joiners => (set & running).count_ones() >= o.majority(),
                Demand::Crashed => set & !(running | crashed) == 0 && set & running != 0,
                Demand::AllCrashed => set & !(running | crashed) == 0,
            };
            if let Some(demand) = o.progress.iter().find(is_demanded)
                && !self.clone().serves(set, o)?
            {
                return Err(format!("{:?} do not serve ({demand:?})", Vec::from_iter(members(set))).leak());
            }
        }
        Ok(())
    }

    /// Plays one fair schedule, in which each member does only what the rules let it do.
    fn serves(&mut self, set: Set, o: &Options) -> Result<bool, Violation> {
        let peers = |id: Id| members(set & !(1 << id));
        let prompt = |call, from, to| Action::Call { call, from, to, fate: Fate::Prompt };
        self.held = Default::default();
        for round in 0..ROUNDS {
            for id in members(set) {
                let own = self.machine(id);
                let is_replaced =
                    peers(id).any(|peer| self.machine(peer).disk.known[usize::from(id)] > own.incarnation());
                let gives_up = match own.role {
                    // Only an answer from everyone, or from a running majority, is worth more than the mark.
                    Role::Resuming => {
                        let running = peers(id).filter(|&peer| self.machine(peer).runs()).count();
                        round > 1 && (set == o.everyone() || o.running && running >= o.majority() as usize)
                    }
                    // The disk that set its floor has gone.
                    Role::Rejoining => members(set).all(|it| self.machine(it).disk.log.last() < own.floor),
                    role => role == Role::Fenced,
                };
                if is_replaced || gives_up {
                    self.restart(id, On::Same, true, 0, o);
                }
                if !o.has(Part::Witnesses) {
                    self.open_if_ready(id, o)?;
                }
                for peer in peers(id) {
                    if let Some(call) = self.machine(id).calls_to_start(peer, o).last() {
                        self.apply(prompt(call, id, peer), o)?;
                    }
                }
            }
            if round > 0 && members(set).all(|id| self.machine(id).runs()) {
                break;
            }
        }
        if !members(set).all(|id| self.machine(id).runs()) {
            return Ok(false);
        }
        let leader =
            members(set).max_by_key(|&id| self.machine(id).disk.log.last()).expect("it is a majority");
        self.campaign(leader, o.ballots + 2);
        for _ in 0..2 {
            peers(leader).try_for_each(|peer| self.apply(prompt(Call::Vote, leader, peer), o))?;
            if self.machine(leader).role == Role::Leader {
                self.propose(leader, Kind::Verdict, o);
                peers(leader).try_for_each(|peer| self.apply(prompt(Call::Append, leader, peer), o))?;
                break;
            }
        }
        Ok(self.saved_in == o.ballots + 2)
    }
}
