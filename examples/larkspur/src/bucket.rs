//! One bucket of the routing table, laid out for the two things done to it millions of times: answering
//! FINDNODE, and seeing that a relayed record is nothing new.
//!
//! With hundreds of nodes in a process a bucket is never in the cache. So both read a short list and one run of
//! bytes, and neither follows a pointer for each entry.

use seedbed_node::discovery::{PeerTag, RecordTag};
use seedbed_node::{VirtualTime, prefetch};

use crate::id::Id;
use crate::wire::record::Record;

/// A record as an answer needs it.
#[derive(Clone, Copy)]
pub struct Listing<'a> {
    pub tag: RecordTag,
    pub bytes: &'a [u8],
}

/// What is often needed of an entry.
#[derive(Clone, Copy)]
pub struct Brief {
    pub tag: PeerTag,
    pub seq: u64,
    /// Whether the peer has answered at the address in its record, and not fallen silent since.
    pub live: bool,
    /// Unanswered requests in a row.
    pub failures: u8,
    /// When the peer last answered or was last picked for a ping.
    pub checked_at: VirtualTime,
    len: u16,
}

/// Entries by position, oldest first.
#[derive(Default)]
pub struct Bucket {
    briefs: Vec<Brief>,
    records: Vec<Record>,
    /// The records' bytes, end to end.
    bytes: Vec<u8>,
}

impl Bucket {
    pub fn briefs(&self) -> &[Brief] {
        &self.briefs
    }

    pub fn brief_mut(&mut self, position: usize) -> &mut Brief {
        &mut self.briefs[position]
    }

    pub fn record(&self, position: usize) -> &Record {
        &self.records[position]
    }

    /// The position of `id`'s entry, if `wanted` accepts its brief.
    pub fn position(&self, id: &Id, wanted: impl Fn(&Brief) -> bool) -> Option<usize> {
        let tag = id.tag();
        let mut entries = self.briefs.iter().zip(&self.records);
        entries.position(|(brief, record)| brief.tag == tag && wanted(brief) && record.id == *id)
    }

    /// The live entries.
    pub fn listings(&self) -> impl Iterator<Item = Listing<'_>> {
        let mut rest = &self.bytes[..];
        self.briefs.iter().filter_map(move |brief| {
            let bytes = rest.split_off(..usize::from(brief.len))?;
            brief.live.then(|| Listing { tag: RecordTag::new(brief.tag, brief.seq), bytes })
        })
    }

    pub fn prefetch_listings(&self) {
        prefetch(self.briefs.as_slice());
        prefetch(self.bytes.as_slice());
    }

    /// Adds an entry that is not yet live, and returns its position.
    pub fn push(&mut self, record: Record) -> usize {
        let (tag, seq, len) = (record.id.tag(), record.seq, record.bytes.len() as u16);
        self.briefs.push(Brief { tag, seq, live: false, failures: 0, checked_at: VirtualTime::ZERO, len });
        self.bytes.extend_from_slice(&record.bytes);
        self.records.push(record);
        self.records.len() - 1
    }

    /// Gives an entry another record of the same peer.
    pub fn replace(&mut self, position: usize, record: Record) {
        self.bytes.splice(self.span(position), record.bytes.iter().copied());
        (self.briefs[position].seq, self.briefs[position].len) = (record.seq, record.bytes.len() as u16);
        self.records[position] = record;
    }

    pub fn remove(&mut self, position: usize) -> Record {
        self.bytes.drain(self.span(position));
        self.briefs.remove(position);
        self.records.remove(position)
    }

    fn span(&self, position: usize) -> std::ops::Range<usize> {
        let start = self.briefs[..position].iter().map(|brief| usize::from(brief.len)).sum();
        start..start + usize::from(self.briefs[position].len)
    }
}
