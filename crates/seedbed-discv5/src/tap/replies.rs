//! Puts the parts of replies together.

use seedbed::discovery::{Digest, PeerTag, RecordTag, RecordTags};
use seedbed::notebook;

use super::{List, push_bounded};
use crate::cipher::{Key, Nonce};
use crate::record::Record;

/// How many unfinished replies are kept. A reply that has lost a part stays until newer ones push it out.
const UNFINISHED_MAX: usize = 128;
const USUAL_RECORDS: usize = 16;

/// Which reply a part belongs to. Parts under different keys may come from different boots, so they are kept apart.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ReplyId {
    pub peer: PeerTag,
    pub wire_id: Digest,
    pub key: Key,
}

impl ReplyId {
    fn request(&self) -> (PeerTag, Digest) {
        (self.peer, self.wire_id)
    }
}

/// How far a reply has come.
pub(super) struct Progress {
    /// How many different parts have been seen, and how many there are.
    pub parts: u8,
    pub total: u8,
    /// How many spare copies of its first part have been seen.
    copies: u8,
    /// The records of all the parts, once none is missing.
    pub whole: Option<RecordTags>,
}

struct Unfinished {
    id: ReplyId,
    total: u8,
    parts: List<u64, 6>,
    copies: u8,
    /// Whether its request has arrived again since it began, so that a part under other keys may begin another answer.
    is_asked_again: bool,
    records: Vec<RecordTag>,
}

/// The unfinished replies in one direction, oldest first.
#[derive(Default)]
pub(super) struct Replies(List<Unfinished>);

impl Replies {
    /// Adds one of the `total` parts of a reply.
    pub fn add(&mut self, id: ReplyId, total: u64, records: &[&[u8]], nonce: &Nonce) -> Progress {
        // Some implementations give a total of 0 for an empty reply.
        let total = total.clamp(1, u8::MAX.into()) as u8;
        // Parts have no index. A request that is answered twice gets the same parts under new nonces, so a repeat is
        // known by its records. An empty part has only its nonce.
        let digests = List::<_, 16>::from_iter(records.iter().map(|record| Digest::of(record).0));
        let part = Digest::of(if records.is_empty() { nonce } else { digests.as_flattened() }).bits();
        let tags =
            records.iter().zip(&digests).filter_map(|(record, &digest)| recall_tag(record, Digest(digest)));
        if total == 1 {
            return Progress { parts: 1, total, copies: 0, whole: Some(tags.collect()) };
        }

        let index =
            self.0.iter().rposition(|reply| reply.id == id && reply.total == total).unwrap_or_else(|| {
                let records = Vec::with_capacity(USUAL_RECORDS);
                let reply =
                    Unfinished { id, total, parts: List::new(), copies: 0, is_asked_again: false, records };
                push_bounded(&mut self.0, reply, UNFINISHED_MAX);
                self.0.len() - 1
            });
        let reply = &mut self.0[index];
        if reply.parts.contains(&part) {
            reply.copies = reply.copies.saturating_add(u8::from(reply.parts.len() == 1));
        } else {
            reply.parts.push(part);
            reply.records.extend(tags);
        }
        let parts = reply.parts.len() as u8;
        Progress {
            parts,
            total,
            copies: reply.copies,
            whole: (parts == total).then(|| self.0.remove(index).records.into_iter().collect()),
        }
    }
}

/// The replies that the node sends. It may send a part again after the reply is whole, and that begins no new answer.
#[derive(Default)]
pub(super) struct Answers {
    replies: Replies,
    /// A peer and an id for each copy of a request that has had no whole reply.
    owed: List<(PeerTag, Digest)>,
    /// The last part of each whole reply whose first part left several times, and how many more copies of it are to be expected.
    endings: List<((PeerTag, Digest), Digest, u8)>,
}

impl Answers {
    /// A request for records has arrived. If all before it have their replies, what has left since is spare.
    pub fn asked(&mut self, peer: PeerTag, wire_id: Digest) {
        if !self.owed.contains(&(peer, wire_id)) {
            self.replies.0.retain(|reply| reply.id.request() != (peer, wire_id));
        }
        for reply in self.replies.0.iter_mut().filter(|reply| reply.id.request() == (peer, wire_id)) {
            reply.is_asked_again = true;
        }
        push_bounded(&mut self.owed, (peer, wire_id), UNFINISHED_MAX);
    }

    pub fn add(&mut self, id: ReplyId, total: u64, records: &[&[u8]], nonce: &Nonce) -> Progress {
        let part = || Digest::of(&records.concat());
        if let Some(index) = self.endings.iter().position(|ending| ending.0 == id.request()) {
            let (_, last, copies) = &mut self.endings[index];
            if *copies > 0 && *last == part() {
                *copies -= 1;
                let total = total.clamp(1, u8::MAX.into()) as u8;
                return Progress { parts: total, total, copies: 0, whole: None };
            }
            self.endings.remove(index);
        }
        // A node may go over to other keys in the middle of an answer.
        let latest = self.replies.0.iter_mut().rfind(|reply| reply.id.request() == id.request());
        if let Some(reply) = latest.filter(|reply| !reply.is_asked_again) {
            reply.id = id;
        }
        let progress = self.replies.add(id, total, records, nonce);
        if progress.whole.is_some() {
            if let Some(index) = self.owed.iter().position(|&owed| owed == id.request()) {
                self.owed.remove(index);
            }
            if progress.copies > 0 {
                push_bounded(&mut self.endings, (id.request(), part(), progress.copies), UNFINISHED_MAX);
            }
        }
        progress
    }
}

/// The tag of a record that a node has already verified. Every node hears of the same few, so they are decoded once in a run.
pub(crate) fn tag_of(record: &[u8]) -> Option<RecordTag> {
    recall_tag(record, Digest::of(record))
}

fn recall_tag(record: &[u8], digest: Digest) -> Option<RecordTag> {
    let fact = notebook::recall(digest.bits(), &|| {
        let (tag, mut fact) = (Record::decode_trusted(record).ok()?.tag(), [0; 32]);
        *fact.first_chunk_mut()? = tag.peer().0;
        *fact.last_chunk_mut()? = tag.seq().to_le_bytes();
        Some(fact)
    })?;
    Some(RecordTag::new(PeerTag(*fact.first_chunk()?), u32::from_le_bytes(*fact.last_chunk()?).into()))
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
    fn an_answer_is_whole_although_its_sender_changes_keys_in_the_middle() {
        let addr = ([127, 0, 0, 1], 9000).into();
        let records = [1, 2].map(|byte| Record::sign(&KeyPair::new([byte; 32]), 1, addr, &[]).unwrap());
        // Each step is a part, and the key that it leaves under.
        for (steps, wholes) in [
            (&[(0, 1), (1, 2)][..], 1),
            (&[(0, 1), (1, 2), (0, 2), (1, 2)], 2),
            (&[(0, 1), (1, 1), (0, 2), (1, 2)], 2),
            (&[(0, 1), (0, 1), (1, 1), (1, 2), (0, 2)], 1),
            (&[(0, 1), (0, 2)], 0),
        ] {
            let mut answers = Answers::default();
            let whole = |&(part, key): &(usize, u8)| {
                answers.add(ReplyId { key: [key; 16], ..id(1) }, 2, &[&records[part].bytes], &[0; 12]).whole
            };
            let expected = vec![RecordTags::from_iter(records.iter().map(Record::tag)); wholes];
            assert_eq!(Vec::from_iter(steps.iter().filter_map(whole)), expected, "{steps:?}");
        }

        // An answer that lost its session is not joined to the one that a retry gets.
        let mut answers = Answers::default();
        for (record, key) in records.iter().zip(1..) {
            answers.asked(id(1).peer, id(1).wire_id);
            assert_eq!(
                answers.add(ReplyId { key: [key; 16], ..id(1) }, 2, &[&record.bytes], &[0; 12]).whole,
                None
            );
        }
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
