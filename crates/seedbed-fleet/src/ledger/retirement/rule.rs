//! When a leader retires a silent coordinator and takes it back, without I/O.
//!
//! A coordinator must survey every peer before it rejoins, so one dead peer would block every restart. The others
//! may skip a peer only while it certainly holds nothing that they need, which these steps ensure:
//!
//! 1. **Retire** the one coordinator that nobody has heard from for a while.
//! 2. **Isolate** it. It is sent no entries, is served no copy, and asks for no votes once its own log leaves it out.
//! 3. **Recall** it when everyone answers again. A coordinator that holds the recall stops vouching for the
//!    retirement, and the rejoin rule skips nobody without such a witness.
//! 4. **Promote** it once every voter holds the recall and has surveyed it, and all trust the same processes. Only then
//!    does it catch up.
//!
//! A voter that has no room could not store a recall, so nobody is retired or recalled meanwhile.
//!
//! The model in `rejoin::model` runs this code, and has a story for each step that loses a verdict without it.

use std::collections::{BTreeMap, BTreeSet};

use crate::ledger::roster::Voters;
use crate::ledger::survey::{Attendance, Boots};
use crate::wire::CoordinatorId;

/// What a leader has learned from one roll call.
pub struct RollCall {
    pub coordinators: usize,
    /// The leader's latest roster.
    pub voters: Voters,
    /// Those that had acknowledged that roster's entry in this term before the roll call began.
    pub holders: BTreeSet<CoordinatorId>,
    /// The answers, including the leader's own.
    pub answers: BTreeMap<CoordinatorId, Attendance>,
    /// Whether that roster has been in force for longer than a promotion should take.
    pub is_overdue: bool,
}

impl RollCall {
    /// The change that the leader should propose, if any.
    pub fn next_voters(&self) -> Option<Voters> {
        let ids = || (1..).take(self.coordinators);
        let missing: Vec<_> = ids().filter(|id| !self.answers.contains_key(id)).collect();
        let is_back = |id| missing.is_empty() && self.all_trust_one_process_as(id) && self.all_agree();
        let all_voters_hold = ids().all(|id| self.holders.contains(&id) || !self.voters.includes(id));
        let is_any_full = self.answers.values().any(|answer| answer.is_full || answer.withheld.is_some());
        match (self.voters, &missing[..]) {
            (Voters::Everyone | Voters::Retired(_), _) if is_any_full => None,
            (Voters::Everyone, &[id]) if self.answers.values().all(|answer| answer.silent.contains(&id)) => {
                Some(Voters::Retired(id))
            }
            (Voters::Retired(id), _) if is_back(id) => Some(Voters::Recalled(id)),
            (Voters::Recalled(id), _) if is_back(id) && all_voters_hold => Some(Voters::Everyone),
            (Voters::Recalled(id), _) if self.is_overdue => Some(Voters::Retired(id)),
            _ => None,
        }
    }

    /// Whether every voter has surveyed `absentee`, so that it has fenced the processes that they replaced, and
    /// whether they all reach the same process at its address. A voter that skipped it when rejoining had checked
    /// neither.
    fn all_trust_one_process_as(&self, absentee: CoordinatorId) -> bool {
        let voters = || self.answers.iter().filter(|&(&id, _)| id != absentee).map(|(_, answer)| answer);
        let boots: BTreeSet<_> = voters().map(|answer| answer.trusted.get(&absentee)).collect();
        boots.len() == 1 && voters().all(|answer| answer.unsurveyed.is_empty())
    }

    /// Whether no two answers trust different processes as one coordinator. A voter that skipped the absentee has not
    /// compared its trust with the absentee's, and the two could then vote in two majorities.
    fn all_agree(&self) -> bool {
        let mut first = Boots::new();
        let mut trusted = self.answers.values().flat_map(|answer| &answer.trusted);
        trusted.all(|(&id, &boot)| *first.entry(id).or_insert(boot) == boot)
    }
}

#[cfg(test)]
mod tests {
    use super::{Attendance, RollCall, Voters};

    fn roll_call(voters: Voters, present: &[u64]) -> RollCall {
        let answer = Attendance { silent: vec![4, 5], trusted: [(5, 1)].into(), ..Attendance::default() };
        let answers = present.iter().map(|&id| (id, answer.clone())).collect();
        RollCall { coordinators: 5, voters, holders: (1..=4).collect(), answers, is_overdue: false }
    }

    #[test]
    fn only_a_lone_coordinator_that_nobody_hears_is_retired() {
        assert_eq!(roll_call(Voters::Everyone, &[1, 2, 3]).next_voters(), None);
        let mut call = roll_call(Voters::Everyone, &[1, 2, 3, 4]);
        assert_eq!(call.next_voters(), Some(Voters::Retired(5)));
        call.answers.get_mut(&2).unwrap().silent.clear();
        assert_eq!(call.next_voters(), None);
    }

    #[test]
    fn a_coordinator_that_trusts_another_process_than_the_voters_do_is_not_promoted() {
        let mut call = roll_call(Voters::Recalled(5), &[1, 2, 3, 4, 5]);
        call.answers.get_mut(&2).unwrap().trusted.insert(1, 7);
        call.answers.get_mut(&5).unwrap().trusted.insert(1, 8);
        assert_eq!(call.next_voters(), None);
        call.answers.get_mut(&5).unwrap().trusted.insert(1, 7);
        assert_eq!(call.next_voters(), Some(Voters::Everyone));
    }

    #[test]
    fn nobody_is_retired_or_recalled_beside_a_voter_that_could_not_store_the_recall() {
        for (voters, present) in
            [(Voters::Everyone, &[1, 2, 3, 4][..]), (Voters::Retired(5), &[1, 2, 3, 4, 5])]
        {
            let mut call = roll_call(voters, present);
            assert!(call.next_voters().is_some());
            call.answers.get_mut(&2).unwrap().is_full = true;
            assert_eq!(call.next_voters(), None);
        }
    }

    #[test]
    fn a_coordinator_that_runs_twice_is_not_promoted() {
        let mut call = roll_call(Voters::Recalled(5), &[1, 2, 3, 4, 5]);
        assert_eq!(call.next_voters(), Some(Voters::Everyone));
        call.answers.get_mut(&2).unwrap().trusted.insert(5, 2);
        assert_eq!(call.next_voters(), None);
        call.is_overdue = true;
        assert_eq!(call.next_voters(), Some(Voters::Retired(5)));
    }
}
