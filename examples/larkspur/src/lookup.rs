//! One iterative lookup: whom to ask next, and when to stop. It sends nothing itself.
//!
//! A lookup asks the closest nodes that it has heard of, three at a time, until the 16 closest that have not
//! failed have all answered.

use std::cmp::Ordering;

use seedbed_node::VirtualTime;
use seedbed_node::discovery::{LookupId, RecordTag};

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
    /// The first bits of each one's distance from the target. A search reads only these, but for ties.
    distances: Vec<u32>,
    in_flight: usize,
}

struct Candidate {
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
        let (candidates, distances) =
            (Vec::with_capacity(CANDIDATES_USUAL), Vec::with_capacity(CANDIDATES_USUAL));
        Lookup { id, target, last_call, candidates, distances, in_flight: 0 }
    }

    /// Adds a node, or updates it. A node that failed gets another chance with a newer record.
    #[inline]
    pub fn offer(&mut self, record: &Known) {
        if record.addr.is_none() {
            return;
        }
        match self.position(record) {
            Err(position) => {
                self.distances.insert(position, self.distance_start(&record.id));
                self.candidates
                    .insert(position, Candidate { record: record.clone(), progress: Progress::Unasked });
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
        let position = self.next_position()?;
        let next = &mut self.candidates[position];
        next.progress = Progress::Asked;
        self.in_flight += 1;
        Some(next.record.clone())
    }

    /// The distances to ask `peer` for: the target's, then its neighbours.
    pub fn distances(&self, peer: &Id) -> Vec<u16> {
        let exact = peer.log_distance(&self.target).max(1);
        match exact {
            1 => vec![1, 2, 3],
            256 => vec![256, 255, 254],
            _ => vec![exact, exact + 1, exact - 1],
        }
    }

    /// Notes how the request to the address in `asked` ended.
    pub fn settle(&mut self, asked: &Known, answered: bool) {
        let Ok(position) = self.position(asked) else { return };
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

    /// Whether no request is outstanding. With nobody left to ask, that is the end.
    pub fn is_idle(&self) -> bool {
        self.in_flight == 0
    }

    /// The closest nodes that answered.
    pub fn found(&self) -> impl Iterator<Item = RecordTag> {
        let answered = self.candidates.iter().filter(|candidate| candidate.progress == Progress::Answered);
        answered.take(LOOKUP_SIZE).map(|candidate| candidate.record.tag())
    }

    fn next_position(&self) -> Option<usize> {
        let standing = self
            .candidates
            .iter()
            .enumerate()
            .filter(|(_, candidate)| candidate.progress != Progress::Failed);
        Some(standing.take(LOOKUP_SIZE).find(|(_, candidate)| candidate.progress == Progress::Unasked)?.0)
    }

    /// The top half of a distance from the target, which no two ids can be made to share.
    fn distance(&self, id: &Id) -> u128 {
        id.top_half() ^ self.target.top_half()
    }

    fn distance_start(&self, id: &Id) -> u32 {
        (self.distance(id) >> 96) as u32
    }

    /// Where the record's owner stands among the candidates, or would.
    #[inline]
    fn position(&self, record: &Known) -> Result<usize, usize> {
        let start = self.distance_start(&record.id);
        let mut position = self.distances.partition_point(|&other| other < start);
        while self.distances.get(position) == Some(&start) {
            match self.distance(&self.candidates[position].record.id).cmp(&self.distance(&record.id)) {
                Ordering::Less => position += 1,
                Ordering::Equal => return Ok(position),
                Ordering::Greater => break,
            }
        }
        Err(position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::record::Record;

    #[test]
    fn nodes_whose_distances_start_alike_are_asked_once_each_and_closest_first() {
        let mut lookup = Lookup::new(LookupId(1), Id([0; 32]), VirtualTime::NEVER);
        for (first, ninth) in [(1, 2), (2, 0), (1, 1), (1, 3), (1, 2), (0, 9), (1, 3)] {
            let id = Id(std::array::from_fn(|index| if index < 8 { first } else { ninth }));
            let addr = Some(([127, 0, 0, 1], 1).into());
            lookup.offer(&Record { id, seq: 1, addr, key: [0; 33], bytes: Default::default() }.into());
        }
        let asked = std::iter::from_fn(|| {
            let next = lookup.next_to_ask(VirtualTime::ZERO)?;
            lookup.settle(&next, true);
            Some((next.id.0[0], next.id.0[8]))
        });
        assert_eq!(asked.collect::<Vec<_>>(), [(0, 9), (1, 1), (1, 2), (1, 3), (2, 0)]);
    }
}
