//! Keeps Raft from counting what a peer may have forgotten, without I/O.
//!
//! A peer can rejoin without asking this coordinator, and so without an entry that it has acknowledged here or a vote that it
//! has granted. openraft cannot be told to drop those. Mostly it need not: the entry is committed, or the election is over, long
//! before the peer is back. Otherwise the promise has *lapsed*. Raft is then given no other to add to it, and must start again.

use std::collections::BTreeMap;

use crate::ledger::raft_types::{Ballot, Vote};
use crate::ledger::ranks::{Known, Rank};
use crate::wire::CoordinatorId;

#[derive(Clone, Copy)]
pub enum Promise {
    Vote(Ballot),
    /// It holds the entries before this index.
    Entries(u64),
}

/// What one Raft instance has been promised.
#[derive(Default)]
pub struct Promises {
    given: BTreeMap<(CoordinatorId, Rank), Given>,
    /// Raft's vote, and the index after its last committed entry, at some time in the past.
    vote: Option<Vote>,
    committed_end: u64,
}

/// The furthest promise of each kind from one incarnation.
#[derive(Default)]
struct Given {
    ballot: Option<Ballot>,
    entries_end: u64,
}

impl Promises {
    /// Whether Raft may count a promise of this incarnation of `peer`. If so, it is recorded.
    pub fn admit(&mut self, known: &Known, peer: CoordinatorId, rank: Rank, promise: Promise) -> bool {
        if rank < known.of(peer) || self.has_lapsed(known) {
            return false;
        }
        self.given.retain(|&(id, rank), _| rank == known.of(id));
        let given = self.given.entry((peer, rank)).or_default();
        match promise {
            Promise::Vote(ballot) => given.ballot = given.ballot.max(Some(ballot)),
            Promise::Entries(end) => given.entries_end = given.entries_end.max(end),
        }
        true
    }

    /// Notes how far Raft has come, which ends the use of earlier promises.
    pub fn note_progress(&mut self, vote: Vote, committed_end: u64) {
        (self.vote, self.committed_end) = (Some(vote), committed_end);
    }

    /// Whether a promise of an earlier incarnation could still decide something.
    pub fn has_lapsed(&self, known: &Known) -> bool {
        let is_over =
            |ballot| self.vote.is_some_and(|vote| (vote.leader_id, vote.committed) > (ballot, false));
        let is_open = |it: &Given| it.entries_end > self.committed_end || !it.ballot.is_none_or(is_over);
        self.given.iter().any(|(&(id, rank), given)| rank < known.of(id) && is_open(given))
    }
}

#[test]
fn only_an_undecided_promise_lapses() {
    let [first, second] = [1, 2].map(|number| Rank { number, ..Rank::default() });
    let [before, after] = [first, second].map(|rank| Known([(2, rank), (3, first)].into()));
    let vote = Promise::Vote(Ballot { term: 4, node_id: 1 });
    // The promise, how far Raft has come when its giver rejoins, and whether it lapses.
    for (promise, now, committed_end, lapses) in [
        (Promise::Entries(8), Vote::new_committed(4, 1), 7, true),
        (Promise::Entries(8), Vote::new_committed(4, 1), 8, false),
        (vote, Vote::new(3, 1), 0, true),
        (vote, Vote::new(4, 1), 0, true),
        (vote, Vote::new_committed(4, 1), 0, false),
        (vote, Vote::new(4, 3), 0, false),
    ] {
        let mut promises = Promises::default();
        assert!(promises.admit(&before, 2, first, promise));
        promises.note_progress(now, committed_end);

        assert_eq!((promises.has_lapsed(&before), promises.has_lapsed(&after)), (false, lapses));
        assert_eq!(promises.admit(&after, 3, first, promise), !lapses);
        assert!(!promises.admit(&after, 2, first, promise), "a late answer of the earlier incarnation");
    }
}
