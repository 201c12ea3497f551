//! What a leader concludes from a roll call, without I/O.

use std::collections::BTreeMap;

use crate::ledger::roster::Voters;
use crate::ledger::survey::Attendance;
use crate::wire::CoordinatorId;

/// What a leader has learned from one roll call.
pub struct RollCall {
    pub coordinators: usize,
    /// The leader's latest roster.
    pub voters: Voters,
    /// The answers, including the leader's own.
    pub answers: BTreeMap<CoordinatorId, Attendance>,
}

impl RollCall {
    /// Whether no majority can call the `leader` and be called by it, while that holds of another voter.
    ///
    /// Heartbeats travel on the leader's own connections, so its followers stay content although no worker or client may
    /// reach it through them. If nobody would do better, it stays, for the callers that reach it directly.
    pub fn is_out_of_touch(&self, leader: CoordinatorId) -> bool {
        let voters = || self.answers.keys().copied().filter(|&id| self.voters.includes(id));
        let reaches = |from, to| !self.answers[&from].unreached.contains(&to);
        let is_in_touch =
            |id| voters().filter(|&it| reaches(id, it) && reaches(it, id)).count() > self.coordinators / 2;
        !is_in_touch(leader) && voters().any(is_in_touch)
    }

    /// The change that the leader should propose, if any. Only an earlier release can have retired anybody.
    pub fn next_voters(&self) -> Option<Voters> {
        match self.voters {
            Voters::Everyone => None,
            Voters::Retired(id) => Some(Voters::Recalled(id)),
            Voters::Recalled(_) => Some(Voters::Everyone),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Attendance, RollCall, Voters};

    #[test]
    fn a_leader_that_few_can_call_steps_down_only_if_another_would_do_better() {
        // The cluster's size, how many answer, those that cannot call leader 1, and whether it steps down.
        let table: [(usize, u64, &[u64], bool); 7] = [
            (3, 3, &[2, 3], true),
            (3, 3, &[2], false),
            (3, 2, &[2], false),
            (5, 5, &[2, 3, 4], true),
            (5, 5, &[2, 3], false),
            (5, 4, &[2, 3, 4], true),
            (5, 3, &[2, 3], false),
        ];
        for row @ (coordinators, answering, blocked, steps_down) in table {
            let unreached = |id| Vec::from_iter(blocked.contains(&id).then_some(1));
            let answer = |id| (id, Attendance { unreached: unreached(id), ..Attendance::default() });
            let answers = (1..=answering).map(answer).collect();
            let call = RollCall { coordinators, voters: Voters::Everyone, answers };
            assert_eq!(call.is_out_of_touch(1), steps_down, "{row:?}");
        }
    }
}
