//! One iterative lookup: whom to ask next, and when to stop. It sends nothing itself.
//!
//! A lookup asks the closest nodes that it has heard of, three at a time, until the 16 closest that have not
//! failed have all answered.

use seedbed_node::VirtualTime;
use seedbed_node::discovery::LookupId;

use crate::id::{Distance, Id};
use crate::wire::record::Record;

/// How many nodes a lookup returns.
pub const LOOKUP_SIZE: usize = 16;
/// Kademlia's alpha.
const PARALLELISM: usize = 3;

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
    distance: Distance,
    record: Record,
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
        Lookup { id, target, last_call, candidates: Vec::new(), in_flight: 0 }
    }

    /// Adds a node, or updates it. A node that has moved gets another chance.
    pub fn offer(&mut self, record: &Record<&[u8]>) {
        if record.addr.is_none() {
            return;
        }
        let distance = self.target.distance(&record.id);
        match self.position(distance) {
            Err(position) => {
                let candidate = Candidate { distance, record: record.keep(), progress: Progress::Unasked };
                self.candidates.insert(position, candidate);
            }
            Ok(position) if record.seq > self.candidates[position].record.seq => {
                let candidate = &mut self.candidates[position];
                if candidate.progress == Progress::Failed && record.addr != candidate.record.addr {
                    candidate.progress = Progress::Unasked;
                }
                candidate.record = record.keep();
            }
            Ok(_) => {}
        }
    }

    /// The next node to ask, if one should be asked now.
    pub fn next_to_ask(&mut self, now: VirtualTime) -> Option<Record> {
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
    pub fn settle(&mut self, asked: &Record, answered: bool) {
        let Ok(position) = self.position(self.target.distance(&asked.id)) else { return };
        let candidate = &mut self.candidates[position];
        if candidate.progress == Progress::Asked {
            self.in_flight -= 1;
            candidate.progress = match answered {
                true => Progress::Answered,
                false if candidate.record.addr == asked.addr => Progress::Failed,
                false => Progress::Unasked,
            };
        }
    }

    /// Whether no request is outstanding. With nobody left to ask, that is the end.
    pub fn is_idle(&self) -> bool {
        self.in_flight == 0
    }

    /// The closest nodes that answered.
    pub fn found(&self) -> impl Iterator<Item = &Record> {
        let answered = self.candidates.iter().filter(|candidate| candidate.progress == Progress::Answered);
        answered.map(|candidate| &candidate.record).take(LOOKUP_SIZE)
    }

    fn position(&self, distance: Distance) -> Result<usize, usize> {
        self.candidates.binary_search_by_key(&distance, |candidate| candidate.distance)
    }
}
