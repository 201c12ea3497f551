//! One iterative lookup: whom to ask next, and when to stop. It sends nothing itself.
//!
//! A lookup asks the closest nodes that it has heard of, three at a time, until the 16 closest that have not
//! failed have all answered.

use seedbed_node::discovery::{LookupId, RecordTag};
use seedbed_node::{VirtualTime, prefetch};

use crate::id::Id;
use crate::known::Known;

/// How many nodes a lookup returns.
pub const LOOKUP_SIZE: usize = 16;
/// Kademlia's alpha.
const PARALLELISM: usize = 3;
/// About how many nodes a lookup hears of in a network of hundreds.
const CANDIDATES_USUAL: usize = 64;

pub struct Lookup {
    pub id: LookupId,
    pub target: Id,
    /// Nobody is asked after this.
    last_call: VirtualTime,
    /// Closest first.
    candidates: Vec<Candidate>,
    in_flight: usize,
}

struct Candidate {
    /// The top half of its distance from the target, which no two ids can be made to share.
    distance: u128,
    record: Known,
    progress: Progress,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Unasked,
    Asked,
    Answered,
    Failed,
}

impl Lookup {
    pub fn new(id: LookupId, target: Id, last_call: VirtualTime) -> Self {
        Lookup { id, target, last_call, candidates: Vec::with_capacity(CANDIDATES_USUAL), in_flight: 0 }
    }

    /// Adds a node, or updates it. A node that failed gets another chance with a newer record.
    #[inline]
    pub fn offer(&mut self, record: &Known) {
        if record.addr.is_none() {
            return;
        }
        let distance = self.distance(&record.id);
        match self.position(distance) {
            Err(position) => {
                self.candidates.insert(
                    position,
                    Candidate { distance, record: record.clone(), progress: Progress::Unasked },
                );
            }
            Ok(position) if record.seq > self.candidates[position].record.seq => {
                let candidate = &mut self.candidates[position];
                candidate.record = record.clone();
                if candidate.progress == Progress::Failed {
                    candidate.progress = Progress::Unasked;
                }
            }
            Ok(_) => {}
        }
    }

    /// The record of the next node to ask, if one should be asked now.
    pub fn next_to_ask(&mut self, now: VirtualTime) -> Option<Known> {
        if self.in_flight == PARALLELISM || now > self.last_call {
            return None;
        }
        let standing = self.candidates.iter_mut().filter(|candidate| candidate.progress != Progress::Failed);
        let next = standing.take(LOOKUP_SIZE).find(|candidate| candidate.progress == Progress::Unasked)?;
        next.progress = Progress::Asked;
        self.in_flight += 1;
        Some(next.record.clone())
    }

    /// The distances to ask `peer` for: the target's, then its neighbours.
    pub fn distances(&self, peer: &Id) -> Vec<u16> {
        let exact = peer.log_distance(&self.target).max(1);
        let around = [0, 1, -1, 2, -2].into_iter().filter_map(|step| exact.checked_add_signed(step));
        around.filter(|distance| (1..=256).contains(distance)).take(3).collect()
    }

    /// Notes how the request to the address in `asked` ended.
    pub fn settle(&mut self, asked: &Known, answered: bool) {
        let Ok(position) = self.position(self.distance(&asked.id)) else { return };
        let candidate = &mut self.candidates[position];
        if candidate.progress == Progress::Asked {
            self.in_flight -= 1;
            candidate.progress = match answered {
                true => Progress::Answered,
                false if candidate.record.seq == asked.seq => Progress::Failed,
                false => Progress::Unasked,
            };
        }
    }

    pub fn prefetch(&self) {
        prefetch(self.candidates.as_slice());
    }

    /// Whether no request is outstanding. With nobody left to ask, that is the end.
    pub fn is_idle(&self) -> bool {
        self.in_flight == 0
    }

    /// The closest nodes that answered.
    pub fn found(&self) -> impl Iterator<Item = RecordTag> {
        let answered = self.candidates.iter().filter(|candidate| candidate.progress == Progress::Answered);
        answered.take(LOOKUP_SIZE).map(|candidate| candidate.record.tag())
    }

    fn distance(&self, id: &Id) -> u128 {
        id.top_half() ^ self.target.top_half()
    }

    #[inline]
    fn position(&self, distance: u128) -> Result<usize, usize> {
        self.candidates.binary_search_by_key(&distance, |candidate| candidate.distance)
    }
}
