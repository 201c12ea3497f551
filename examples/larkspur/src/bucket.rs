//! One bucket of the routing table, laid out for the two things done to it millions of times: answering
//! FINDNODE, and seeing that a relayed record is nothing new.
//!
//! With hundreds of nodes in a process a bucket is never in the cache. So each field has a list of its own, and
//! those two read only the first three.

use arrayvec::ArrayVec;
use seedbed_node::VirtualTime;

use crate::id::Id;
use crate::known::Known;

/// Kademlia's k.
pub const BUCKET_SIZE: usize = 16;

/// How an entry's peer has been answering.
#[derive(Clone, Copy, Default)]
pub struct Health {
    /// Whether the peer has answered at the address in its record, and not fallen silent since.
    pub live: bool,
    /// Unanswered requests in a row.
    pub failures: u8,
}

/// Entries by position, oldest first.
#[derive(Default)]
#[repr(C, align(64))]
pub struct Bucket {
    /// The last byte of each id, which rules out nearly every entry in one comparison.
    endings: [u8; BUCKET_SIZE],
    pub health: [Health; BUCKET_SIZE],
    records: ArrayVec<Known, BUCKET_SIZE>,
    /// When each peer last answered or was last picked for a ping.
    pub checked_at: [VirtualTime; BUCKET_SIZE],
}

impl Bucket {
    pub fn records(&self) -> &[Known] {
        &self.records
    }

    /// The position of `id`'s entry.
    #[inline]
    pub fn position(&self, id: &Id) -> Option<usize> {
        const ONES: u128 = u128::MAX / 255;
        let differences = u128::from_le_bytes(self.endings) ^ (ONES * u128::from(id.0[31]));
        // The top bit of each byte that is zero, and of some that follow one.
        let mut alike = differences.wrapping_sub(ONES) & !differences & (ONES << 7);
        while alike != 0 {
            let position = alike.trailing_zeros() as usize / 8;
            if self.records.get(position)?.id == *id {
                return Some(position);
            }
            alike &= alike - 1;
        }
        None
    }

    /// The live entries.
    pub fn live(&self) -> impl Iterator<Item = &Known> {
        self.records.iter().zip(&self.health).filter(|(_, health)| health.live).map(|(record, _)| record)
    }

    /// Adds an entry that is not yet live, and returns its position. There must be room.
    pub fn push(&mut self, record: Known) -> usize {
        let position = self.records.len();
        self.endings[position] = record.id.0[31];
        self.records.push(record);
        self.doubt(position);
        position
    }

    /// Forgets that an entry's peer has ever answered.
    pub fn doubt(&mut self, position: usize) {
        (self.health[position], self.checked_at[position]) = Default::default();
    }

    /// Gives an entry another record of the same peer.
    pub fn replace(&mut self, position: usize, record: Known) {
        self.records[position] = record;
    }

    pub fn remove(&mut self, position: usize) -> Known {
        self.endings[position..].rotate_left(1);
        self.health[position..].rotate_left(1);
        self.checked_at[position..].rotate_left(1);
        self.records.remove(position)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::wire::record::Record;

    /// Many ids share an ending, and the endings lie next to each other and to zero.
    fn id(number: u8) -> Id {
        let mut id = Id([number; 32]);
        id.0[31] = (number % 5).wrapping_sub(2);
        id
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn finds_what_a_plain_list_finds(toggled in prop::collection::vec(0..24u8, 0..100)) {
            let (mut bucket, mut list) = (Bucket::default(), Vec::new());
            for number in toggled {
                if let Some(position) = list.iter().position(|&held| held == number) {
                    assert_eq!(bucket.remove(position).id, id(list.remove(position)));
                } else if list.len() < BUCKET_SIZE {
                    let record = Record { id: id(number), seq: 1, addr: None, key: [0; 33], bytes: ArrayVec::new() };
                    let position = bucket.push(record.into());
                    bucket.health[position].failures = number;
                    list.push(number);
                }
                for number in 0..24 {
                    let position = bucket.position(&id(number));
                    assert_eq!(position, list.iter().position(|&held| held == number));
                    assert!(position.is_none_or(|position| bucket.health[position].failures == number));
                }
            }
        }
    }
}
