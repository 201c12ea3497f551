//! Puts the parts of replies together.

use std::collections::VecDeque;

use seedbed::discovery::{Digest, PeerTag, RecordTag, RecordTags};

use super::push_bounded;
use crate::cipher::{Key, Nonce};
use crate::record::Record;

/// How many unfinished replies are kept. A reply that has lost a part stays until newer ones push it out.
const UNFINISHED_MAX: usize = 128;

/// Which reply a part belongs to. Parts under different keys may come from different boots, so they are kept apart.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ReplyId {
    pub peer: PeerTag,
    pub wire_id: Digest,
    pub key: Key,
}

/// How far a reply has come.
pub(super) struct Progress {
    /// How many different parts have been seen, and how many there are.
    pub parts: u8,
    pub total: u8,
    /// The records of all the parts, once none is missing.
    pub whole: Option<RecordTags>,
}

struct Unfinished {
    id: ReplyId,
    total: u8,
    parts: Vec<Digest>,
    records: Vec<RecordTag>,
}

/// The unfinished replies in one direction, oldest first.
#[derive(Default)]
pub(super) struct Replies(VecDeque<Unfinished>);

impl Replies {
    /// Adds one of the `total` parts of a reply.
    pub fn add(&mut self, id: ReplyId, total: u64, records: &[&[u8]], nonce: &Nonce) -> Progress {
        // Some implementations give a total of 0 for an empty reply.
        let total = total.clamp(1, u8::MAX.into()) as u8;
        let earlier = self.0.iter().position(|reply| reply.id == id && reply.total == total);
        let mut reply = earlier.and_then(|index| self.0.remove(index)).unwrap_or(Unfinished {
            id,
            total,
            parts: Vec::new(),
            records: Vec::new(),
        });

        // Parts have no index. A request that is answered twice gets the same parts under new nonces, so a repeat is
        // known by its records. An empty part has only its nonce.
        let part = if records.is_empty() { Digest::of(nonce) } else { Digest::of(&records.concat()) };
        if !reply.parts.contains(&part) {
            reply.parts.push(part);
            let records = records.iter().filter_map(|record| Record::decode_trusted(record).ok());
            reply.records.extend(records.map(|record| record.tag()));
        }

        let parts = reply.parts.len() as u8;
        if parts == total {
            return Progress { parts, total, whole: Some(reply.records.into_iter().collect()) };
        }
        push_bounded(&mut self.0, reply, UNFINISHED_MAX);
        Progress { parts, total, whole: None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::curve::KeyPair;

    fn id(number: u32) -> ReplyId {
        ReplyId { peer: PeerTag([1; 6]), wire_id: Digest::of(&number.to_be_bytes()), key: [0; 16] }
    }

    #[test]
    fn a_repeated_part_counts_once_and_other_keys_begin_another_reply() {
        let addr = ([127, 0, 0, 1], 9000).into();
        let [one, two] = [1, 2].map(|byte| Record::sign(&KeyPair::new([byte; 32]), 1, addr, &[]).unwrap());
        let mut replies = Replies::default();

        assert_eq!(replies.add(id(1), 2, &[&one.bytes], &[1; 12]).whole, None);
        assert_eq!(replies.add(id(1), 2, &[&one.bytes], &[2; 12]).whole, None);
        assert_eq!(replies.add(ReplyId { key: [1; 16], ..id(1) }, 2, &[&two.bytes], &[3; 12]).whole, None);

        let whole = replies.add(id(1), 2, &[&two.bytes], &[4; 12]).whole;
        assert_eq!(whole, Some([one.tag(), two.tag()].into_iter().collect()));
    }

    #[test]
    fn replies_that_never_finish_do_not_pile_up() {
        let mut replies = Replies::default();
        for number in 0..1000 {
            replies.add(id(number), 2, &[], &[0; 12]);
        }
        assert_eq!(replies.0.len(), UNFINISHED_MAX);
        assert!(replies.add(id(999), 2, &[], &[1; 12]).whole.is_some());
    }
}
