//! One iterative lookup: whom to ask next, and when to stop. It sends nothing itself.
//!
//! A lookup asks the closest nodes that it has heard of, three at a time, until the 16 closest that have not
//! failed have all answered.

use seedbed_node::discovery::{LookupId, PeerTag, RecordTag};
use seedbed_node::{VirtualTime, prefetch};

use crate::id::Id;
use crate::wire::record::Record;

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
    /// The candidates' records, end to end. Most are never read again, so they are not kept decoded.
    records: Vec<u8>,
    in_flight: usize,
}

struct Candidate {
    /// The top half of its distance from the target, which no two ids can be made to share.
    distance: u128,
    seq: u64,
    start: u32,
    len: u16,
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
        let (candidates, records) =
            (Vec::with_capacity(CANDIDATES_USUAL), Vec::with_capacity(CANDIDATES_USUAL * 150));
        Lookup { id, target, last_call, candidates, records, in_flight: 0 }
    }

    /// Adds a node, or updates it. A node that failed gets another chance with a newer record.
    pub fn offer(&mut self, record: &Record<&[u8]>) {
        if record.addr.is_none() {
            return;
        }
        let (distance, seq) = (self.distance(&record.id), record.seq);
        let (start, len) = (self.records.len() as u32, record.bytes.len() as u16);
        let mut candidate = Candidate { distance, seq, start, len, progress: Progress::Unasked };
        match self.position(distance) {
            Err(position) => self.candidates.insert(position, candidate),
            Ok(position) if seq > self.candidates[position].seq => {
                if self.candidates[position].progress != Progress::Failed {
                    candidate.progress = self.candidates[position].progress;
                }
                self.candidates[position] = candidate;
            }
            Ok(_) => return,
        }
        self.records.extend_from_slice(record.bytes);
    }

    /// The record of the next node to ask, if one should be asked now.
    pub fn next_to_ask(&mut self, now: VirtualTime) -> Option<&[u8]> {
        if self.in_flight == PARALLELISM || now > self.last_call {
            return None;
        }
        let standing = self.candidates.iter_mut().filter(|candidate| candidate.progress != Progress::Failed);
        let next = standing.take(LOOKUP_SIZE).find(|candidate| candidate.progress == Progress::Unasked)?;
        next.progress = Progress::Asked;
        self.in_flight += 1;
        Some(&self.records[next.start as usize..][..next.len.into()])
    }

    /// The distances to ask `peer` for: the target's, then its neighbours.
    pub fn distances(&self, peer: &Id) -> Vec<u16> {
        let exact = peer.log_distance(&self.target).max(1);
        let around = [0, 1, -1, 2, -2].into_iter().filter_map(|step| exact.checked_add_signed(step));
        around.filter(|distance| (1..=256).contains(distance)).take(3).collect()
    }

    /// Notes how the request to the address in `asked` ended.
    pub fn settle(&mut self, asked: &Record, answered: bool) {
        let Ok(position) = self.position(self.distance(&asked.id)) else { return };
        let candidate = &mut self.candidates[position];
        if candidate.progress == Progress::Asked {
            self.in_flight -= 1;
            candidate.progress = match answered {
                true => Progress::Answered,
                false if candidate.seq == asked.seq => Progress::Failed,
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
        answered.take(LOOKUP_SIZE).map(|candidate| {
            let id = (candidate.distance ^ self.target.top_half()).to_be_bytes();
            RecordTag::new(PeerTag(id.as_chunks().0[0]), candidate.seq)
        })
    }

    fn distance(&self, id: &Id) -> u128 {
        id.top_half() ^ self.target.top_half()
    }

    /// Searched from the front: the memory is cold, and reading it in order beats a binary search's jumps.
    fn position(&self, distance: u128) -> Result<usize, usize> {
        match self.candidates.iter().position(|candidate| candidate.distance >= distance) {
            Some(position) if self.candidates[position].distance == distance => Ok(position),
            position => Err(position.unwrap_or(self.candidates.len())),
        }
    }
}
