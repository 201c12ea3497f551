//! Splitting a NODES answer into parts, and putting one together again.
//!
//! Parts carry a total and no index, so a repeated part can be told only by its content.

use seedbed_node::discovery::Digest;
use seedbed_node::prefetch;
use smallvec::SmallVec;

use crate::bucket::Listing;
use crate::cipher::{Key, Nonce};
use crate::wire::message::{PART_RECORD_BYTES_MAX, Records};
use crate::wire::packet::DATAGRAM_MAX;
use crate::{Defect, Defects};

/// Four to a part makes a full answer four parts, whatever the size of ordinary records.
const PART_RECORDS_MAX: usize = 4;
/// go-ethereum reads no more parts than this.
const PARTS_SENT_MAX: usize = 5;
/// Sixteen records, one to a part.
const PARTS_READ_MAX: u64 = 16;

/// The records of each part of an answer. An empty answer is one empty part.
pub fn split<'a>(
    mut records: &'a [Listing<'a>],
    defects: Defects,
) -> SmallVec<[&'a [Listing<'a>]; PARTS_SENT_MAX]> {
    let (records_max, bytes_max) = match defects.has(Defect::OversizeReply) {
        true => (usize::MAX, DATAGRAM_MAX),
        false => (PART_RECORDS_MAX, PART_RECORD_BYTES_MAX),
    };
    let mut parts = SmallVec::new();
    loop {
        let mut bytes = 0;
        let fitting = records.iter().take(records_max).take_while(|record| {
            bytes += record.bytes.len();
            bytes <= bytes_max
        });
        let (part, rest) = records.split_at(fitting.count());
        parts.push(part);
        records = rest;
        if records.is_empty() || parts.len() == PARTS_SENT_MAX {
            return parts;
        }
    }
}

/// One NODES message, and how it was encrypted.
pub struct Part<'a> {
    pub total: u64,
    pub records: Records<'a>,
    pub key: Key,
    pub nonce: Nonce,
}

/// The parts of one answer that have arrived so far.
#[derive(Default)]
pub struct Assembly {
    total: u64,
    key: Key,
    seen: SmallVec<[Digest; PART_RECORDS_MAX]>,
    records: Vec<u8>,
}

impl Assembly {
    /// Adds a part, and says whether the answer is now whole.
    pub fn add(&mut self, part: &Part, defects: Defects) -> bool {
        // New keys may mean that the responder restarted, and then it answers from another table.
        let rekeyed = part.key != self.key && !defects.has(Defect::PartsMixedAcrossRestart);
        if rekeyed || part.total != self.total {
            *self = Assembly { total: part.total, key: part.key, ..Assembly::default() };
            self.records.reserve(part.records.0.len() * self.parts_expected(defects) as usize);
        }
        // A retried request is answered again under new nonces. Only empty parts have nothing else to go by.
        let digest = Digest::of(if part.records.0.is_empty() { &part.nonce } else { part.records.0 });
        if !self.seen.contains(&digest) || defects.has(Defect::DuplicatePartCounted) {
            self.seen.push(digest);
            self.records.extend_from_slice(part.records.0);
        }
        self.seen.len() as u64 == self.parts_expected(defects)
    }

    /// Fetches the records so far if one more part will make the answer whole, and says whether it will.
    pub fn prefetch_for_next(&self) -> bool {
        let is_last = self.seen.len() as u64 + 1 == self.total;
        if is_last {
            prefetch(self.records.as_slice());
        }
        is_last
    }

    /// Whether any part has arrived.
    pub fn has_begun(&self) -> bool {
        !self.seen.is_empty()
    }

    /// The records so far, not yet verified.
    pub fn records(&self) -> Records<'_> {
        Records(&self.records)
    }

    fn parts_expected(&self, defects: Defects) -> u64 {
        if defects.has(Defect::FirstPartOnly) {
            return 1;
        }
        // Some implementations say 0 for an empty answer.
        let least = if defects.has(Defect::ZeroTotalHang) { 0 } else { 1 };
        let most = if defects.has(Defect::PartCapTooLow) { 3 } else { PARTS_READ_MAX };
        self.total.clamp(least, most)
    }
}
