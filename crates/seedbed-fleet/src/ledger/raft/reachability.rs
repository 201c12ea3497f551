//! Stops a leader that reaches only a minority from keeping that minority out of an election.
//!
//! A follower that hears a leader votes for nobody else, and the others may need its vote. So while no majority
//! answers, the leader sends nothing to those who do. It keeps calling the rest, and one reply ends the silence.
//!
//! openraft's `quorum_loss_probe_interval` has the same purpose, but silences every call. After one slow sync or
//! round trip no reply can then come, and a leader whose followers were still waiting for it is replaced.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

use super::timing::ELECTION_MS_MAX;
use crate::ledger::roster::Voters;
use crate::wire::CoordinatorId;

/// As long as a follower's lease.
const ANSWER_LIMIT: Duration = Duration::from_millis(ELECTION_MS_MAX);

pub struct Reachability {
    coordinators: usize,
    /// When each peer was first called after its last reply.
    awaited_since: Mutex<BTreeMap<CoordinatorId, Instant>>,
}

impl Reachability {
    pub fn new(coordinators: usize) -> Reachability {
        Reachability { coordinators, awaited_since: Mutex::default() }
    }

    /// Whether `peer` may be sent entries or a heartbeat now. If so, its reply is awaited. Slow disks excuse `slack`.
    pub fn begin_call(&self, peer: CoordinatorId, voters: Voters, slack: Duration) -> bool {
        let mut awaited_since = self.awaited_since.lock().unwrap();
        let is_overdue =
            |id| awaited_since.get(&id).is_some_and(|since| since.elapsed() >= ANSWER_LIMIT + slack);
        let answering = (1..).take(self.coordinators).filter(|&id| voters.includes(id) && !is_overdue(id));
        let has_majority = answering.count() > self.coordinators / 2;
        if has_majority {
            awaited_since.entry(peer).or_insert_with(Instant::now);
        }
        awaited_since.contains_key(&peer)
    }

    pub fn note_reply(&self, peer: CoordinatorId) {
        self.awaited_since.lock().unwrap().remove(&peer);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::{ANSWER_LIMIT, Duration, Reachability, Voters};

    /// Coordinator 1 of five calls every peer, and hears only from `answering` for a long while.
    async fn after_a_round(answering: &[u64]) -> Reachability {
        let reachability = Reachability::new(5);
        assert!((2..=5).all(|peer| reachability.begin_call(peer, Voters::Everyone, Duration::ZERO)));
        answering.iter().for_each(|&peer| reachability.note_reply(peer));
        advance(2 * ANSWER_LIMIT).await;
        reachability
    }

    #[tokio::test(start_paused = true)]
    async fn a_leader_that_stalled_calls_everyone_again() {
        let reachability = after_a_round(&[2, 3, 4, 5]).await;
        assert!((2..=5).all(|peer| reachability.begin_call(peer, Voters::Everyone, Duration::ZERO)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_minority_changes_nothing() {
        let reachability = after_a_round(&[2, 3]).await;
        assert!((2..=5).all(|peer| reachability.begin_call(peer, Voters::Everyone, Duration::ZERO)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_majority_that_is_only_syncing_changes_nothing() {
        assert!(after_a_round(&[2]).await.begin_call(2, Voters::Everyone, 2 * ANSWER_LIMIT));
    }

    #[tokio::test(start_paused = true)]
    async fn a_retired_coordinator_is_no_part_of_a_majority() {
        assert!(!after_a_round(&[2, 5]).await.begin_call(2, Voters::Retired(5), Duration::ZERO));
    }

    #[tokio::test(start_paused = true)]
    async fn a_minority_is_let_go_until_a_late_reply_makes_it_a_majority() {
        let reachability = after_a_round(&[2]).await;
        assert_eq!(
            [2, 3, 4, 5].map(|peer| reachability.begin_call(peer, Voters::Everyone, Duration::ZERO)),
            [false, true, true, true]
        );

        reachability.note_reply(4);

        assert!((2..=5).all(|peer| reachability.begin_call(peer, Voters::Everyone, Duration::ZERO)));
    }
}
