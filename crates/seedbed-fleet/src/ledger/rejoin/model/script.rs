//! Common runs of actions, from which the stories and the checks of progress are made.

use super::cluster::{BrokenPromise, ClusterModel, ModelAction, RestartDisk, Slot};
use crate::ledger::roster::Voters;

pub type Outcome = Result<(), BrokenPromise>;

pub const ALL: usize = usize::MAX;
/// Enough for any run of actions here to finish, if it ever does.
const ROUNDS: usize = 16;

impl ClusterModel {
    pub fn act(&mut self, slot: Slot, actions: &[ModelAction]) -> Outcome {
        actions.iter().try_for_each(|&action| self.step(slot, action))
    }

    /// Sends a candidate's request, or a leader's whole log.
    pub fn send_to(&mut self, slot: Slot, peers: &[Slot]) -> Outcome {
        peers.iter().try_for_each(|&to| self.step(slot, ModelAction::Send { to, length: ALL }))
    }

    pub fn elect(&mut self, slot: Slot, voters: &[Slot]) -> Outcome {
        self.step(slot, ModelAction::Campaign)?;
        self.send_to(slot, voters)
    }

    /// Proposes a verdict, and sends it to `peers`.
    pub fn save(&mut self, leader: Slot, peers: &[Slot]) -> Outcome {
        self.step(leader, ModelAction::Propose)?;
        self.send_to(leader, peers)
    }

    /// Proposes whatever follows from a roll call that only `present` answer.
    pub fn roll_call(&mut self, slot: Slot, present: &[Slot]) -> Outcome {
        present.iter().try_for_each(|&to| self.step(slot, ModelAction::CallRoll { to }))?;
        self.step(slot, ModelAction::ChangeVoters { may_retire: false })
    }

    /// Holds a roll call among `present`, who then receive and apply what follows from it.
    pub fn change_with(&mut self, leader: Slot, present: &[Slot]) -> Outcome {
        self.roll_call(leader, present)?;
        self.send_to(leader, present)?;
        present
            .iter()
            .chain([&leader])
            .try_for_each(|&slot| self.step(slot, ModelAction::Apply { length: ALL }))
    }

    /// Lets `slots` get as far through their gates as they can, while they reach only each other and `peers`.
    pub fn rejoin_among(&mut self, slots: &[Slot], peers: &[Slot]) -> Outcome {
        for &slot in slots.iter().cycle().take(ROUNDS * slots.len()) {
            for &to in peers.iter().chain(slots) {
                if !self.is_running(slot) {
                    self.step(slot, ModelAction::Rejoin { to, length: ALL })?;
                }
            }
        }
        Ok(())
    }

    /// Elects the running voter among `live` with the best log, and returns it if it then commits a verdict.
    fn lead(&mut self, live: &[Slot]) -> Result<Option<Slot>, BrokenPromise> {
        let candidates = live.iter().copied().filter(|&slot| self.is_running(slot) && self.is_voter(slot));
        let Some(best) = candidates.max_by_key(|&slot| self.last(slot)) else { return Ok(None) };
        let commits = self.committed.len();
        self.elect(best, live)?;
        self.save(best, live)?;
        Ok((self.committed.len() > commits).then_some(best))
    }

    /// With no more faults, everyone must rejoin and vote, and a leader must commit. After that, the others must
    /// be able to restart in turn, and of five beside a dead coordinator.
    pub fn check_progress(&mut self) -> Outcome {
        let everyone = Vec::from_iter(0..self.size);
        self.processes.iter_mut().for_each(|process| process.wrong_addresses.clear());
        for round in 0..2 * ROUNDS {
            if round == ROUNDS {
                // An attempt that waits for a peer begins again when its `SURVEY_PATIENCE` ends.
                let waiting = Vec::from_iter(everyone.iter().filter(|&&slot| self.awaits_a_survey(slot)));
                waiting.into_iter().for_each(|&slot| self.survey_again(slot));
            }
            self.rejoin_among(&everyone, &[])?;
            for &slot in &everyone {
                everyone.iter().try_for_each(|&to| self.step(slot, ModelAction::CallRoll { to }))?;
            }
            let Some(leader) = self.lead(&everyone)? else { continue };
            if self.committed_voters() == Voters::Everyone
                && everyone.iter().all(|&slot| self.is_running(slot))
            {
                return self.check_restarts_in_turn(leader);
            }
            self.change_with(leader, &everyone)?;
        }
        if self.is_forked() { Ok(()) } else { Err(BrokenPromise::Stuck) }
    }

    fn check_restarts_in_turn(&mut self, leader: Slot) -> Outcome {
        let live: Vec<_> =
            (0..self.size).filter(|&slot| self.size == 3 || slot != (leader + 1) % 5).collect();
        self.mistaken = None;
        self.change_with(leader, &live)?;
        for &slot in &live {
            self.step(slot, ModelAction::Restart(RestartDisk::Empty))?;
            self.rejoin_among(&[slot], &live)?;
        }
        if self.size == 5 {
            // The dead one is replaced together with another, and each hears only the three that run.
            let (dead, (lost, running)) = ((leader + 1) % 5, live.split_first().expect("there are four"));
            self.many_bad = true;
            [dead, *lost]
                .into_iter()
                .try_for_each(|slot| self.step(slot, ModelAction::Restart(RestartDisk::Empty)))?;
            [dead, *lost].into_iter().try_for_each(|slot| self.rejoin_among(&[slot], running))?;
        }
        let has_leader = self.lead(&live)?.is_some();
        let is_back = has_leader && live.iter().all(|&slot| self.is_running(slot));
        if is_back || self.is_forked() { Ok(()) } else { Err(BrokenPromise::RestartStalls) }
    }
}
