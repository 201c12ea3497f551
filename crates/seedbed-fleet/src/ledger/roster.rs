//! Which coordinators vote, according to one log.
//!
//! Up to 0.6.0 a leader could leave one coordinator out, so a log may still say so. A quorum is therefore always two of three or three of five, so any two
//! quorums overlap and a verdict never has fewer copies.

use std::collections::BTreeSet;

use openraft::{EmptyNode, EntryPayload};
use serde::{Deserialize, Serialize};

use super::raft_types::{LogId, RaftEntry, StoredMembership};
use super::stored::storable::Storable;
use crate::wire::CoordinatorId;

type Membership = openraft::Membership<CoordinatorId, EmptyNode>;

/// Who votes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Voters {
    #[default]
    Everyone,
    /// All but this coordinator, which is sent nothing.
    Retired(CoordinatorId),
    /// All but this coordinator, which is about to be promoted.
    Recalled(CoordinatorId),
}

impl Voters {
    /// The coordinator that does not vote.
    pub fn absentee(self) -> Option<CoordinatorId> {
        match self {
            Voters::Everyone => None,
            Voters::Retired(id) | Voters::Recalled(id) => Some(id),
        }
    }

    pub fn includes(self, id: CoordinatorId) -> bool {
        self.absentee() != Some(id)
    }

    /// The same in Raft's terms, in which a recalled coordinator is a learner.
    pub fn to_membership(self, coordinators: usize) -> Membership {
        let ids = || (1..).take(coordinators);
        let voters: BTreeSet<_> = ids().filter(|&id| self.includes(id)).collect();
        Membership::new_with_defaults(vec![voters], ids().filter(|&id| self != Voters::Retired(id)))
    }

    fn of(membership: &Membership) -> Voters {
        let mut ids = (1..).take(cluster_size(membership));
        match ids.find(|&id| membership.voter_ids().all(|voter| voter != id)) {
            None => Voters::Everyone,
            Some(id) if membership.get_node(&id).is_some() => Voters::Recalled(id),
            Some(id) => Voters::Retired(id),
        }
    }
}

/// How many coordinators the cluster has. That number is odd, so an even number of voters lacks one.
pub fn cluster_size(membership: &Membership) -> usize {
    match membership.voter_ids().count() {
        0 => 0,
        voters => voters | 1,
    }
}

/// A log entry that says who votes. A log's latest roster is in force whether or not it is committed. Later
/// rosters compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Roster {
    pub entry: Option<LogId>,
    pub voters: Voters,
}

impl Storable for Vec<Roster> {}

impl Roster {
    pub fn of_entry(entry: &RaftEntry) -> Option<Roster> {
        let EntryPayload::Membership(membership) = &entry.payload else { return None };
        Some(Roster { entry: Some(entry.log_id), voters: Voters::of(membership) })
    }

    pub fn of_stored(stored: &StoredMembership) -> Roster {
        Roster { entry: *stored.log_id(), voters: Voters::of(stored.membership()) }
    }
}

#[test]
fn every_set_of_voters_survives_the_trip_through_raft() {
    for size in [3, 5] {
        let changed = (1..=size as u64).flat_map(|id| [Voters::Retired(id), Voters::Recalled(id)]);
        for voters in changed.chain([Voters::Everyone]) {
            let membership = voters.to_membership(size);
            assert_eq!((Voters::of(&membership), cluster_size(&membership)), (voters, size));
        }
    }
}
