//! The routing table: up to 16 records at each logarithmic distance from the node.
//!
//! Only live entries are handed on. A stored sequence number never falls, and every change is reported.

use seedbed_node::VirtualTime;
use seedbed_node::discovery::Event;

use crate::id::Id;
use crate::node::Context;
use crate::wire::record::Record;
use crate::{Defect, Defects};

/// Kademlia's k.
pub const BUCKET_SIZE: usize = 16;
/// This many failed requests in a row stop an entry being handed on.
const FAILURES_UNTIL_SILENT: u8 = 2;
/// This many evict it, unless the table is so small that the fault is as likely to be ours.
const FAILURES_UNTIL_EVICTED: u8 = 4;

pub struct Table {
    own_id: Id,
    defects: Defects,
    /// Farthest first, and only as many as have been needed.
    buckets: Vec<Vec<Entry>>,
}

struct Entry {
    record: Record,
    /// Whether the peer has ever answered at the address in `record`.
    proven: bool,
    failures: u8,
    /// When the peer last answered or was last picked for a ping.
    checked_at: VirtualTime,
}

impl Entry {
    fn is_live(&self) -> bool {
        self.proven && self.failures < FAILURES_UNTIL_SILENT
    }
}

impl Table {
    pub fn new(own_id: Id, defects: Defects) -> Self {
        Table { own_id, defects, buckets: Vec::new() }
    }

    /// The record stored for `id`.
    pub fn get(&self, id: &Id) -> Option<&Record> {
        let bucket = self.buckets.get(self.index(id))?;
        bucket.iter().map(|entry| &entry.record).find(|record| record.id == *id)
    }

    /// Every stored record, live or not.
    pub fn all(&self) -> impl Iterator<Item = &Record> {
        self.buckets.iter().flatten().map(|entry| &entry.record)
    }

    /// The live records, nearest bucket first.
    pub fn live(&self) -> impl Iterator<Item = &Record> {
        self.buckets.iter().rev().flat_map(|bucket| live(bucket))
    }

    /// The live records at a distance from 1 to 256.
    pub fn live_at(&self, distance: u16) -> impl Iterator<Item = &Record> {
        live(self.buckets.get(usize::from(256 - distance)).map_or(&[], Vec::as_slice))
    }

    /// Takes in a record whose owner has just answered at the address in it.
    pub fn add_live(&mut self, cx: &mut Context, record: &Record) {
        if record.id == self.own_id || record.addr.is_none() {
            return;
        }
        let fresh = Entry { record: record.clone(), proven: true, failures: 0, checked_at: cx.now() };
        let bucket = self.bucket_mut(&record.id);
        if let Some(entry) = bucket.iter_mut().find(|entry| entry.record.id == record.id) {
            if record.seq > entry.record.seq {
                *entry = fresh;
                cx.emit(&record.stored());
            } else if record.addr == entry.record.addr {
                (entry.proven, entry.failures, entry.checked_at) = (true, 0, cx.now());
            }
            return;
        }
        if bucket.len() == BUCKET_SIZE {
            // Peers that have stayed up are the likeliest to stay up, so a newcomer displaces none that is live.
            let Some(position) = bucket.iter().position(|entry| !entry.is_live()) else { return };
            evict(cx, bucket, position);
        }
        bucket.push(fresh);
        cx.emit(&record.stored());
    }

    /// Takes in a record that came with no proof of its address. It can only update an entry.
    pub fn hear_of(&mut self, cx: &mut Context, record: &Record<&[u8]>) {
        let overwrites = self.defects.has(Defect::HearsayOverwritesRecord);
        let Some(entry) = self.entry_mut(&record.id) else { return };
        let replaces =
            if overwrites { record.seq != entry.record.seq } else { record.seq > entry.record.seq };
        if replaces && record.addr.is_some() {
            if record.addr != entry.record.addr {
                (entry.proven, entry.failures, entry.checked_at) = (false, 0, VirtualTime::ZERO);
            }
            entry.record = record.keep();
            cx.emit(&entry.record.stored());
        }
    }

    /// Notes that a request to the address in `record` went unanswered.
    pub fn note_failure(&mut self, cx: &mut Context, record: &Record) {
        let can_spare_one = self.buckets.iter().map(Vec::len).sum::<usize>() > BUCKET_SIZE;
        let bucket = self.bucket_mut(&record.id);
        let is_it = |entry: &Entry| entry.record.id == record.id && entry.record.addr == record.addr;
        let Some(position) = bucket.iter().position(is_it) else { return };
        let entry = &mut bucket[position];
        entry.failures = entry.failures.saturating_add(1);
        if entry.failures >= FAILURES_UNTIL_EVICTED && can_spare_one {
            evict(cx, bucket, position);
        }
    }

    /// Picks the entry that has gone unchecked longest, and puts it at the back of the line.
    pub fn next_to_ping(&mut self, now: VirtualTime) -> Option<Record> {
        let entry = self.buckets.iter_mut().flatten().min_by_key(|entry| entry.checked_at)?;
        entry.checked_at = now;
        Some(entry.record.clone())
    }

    fn index(&self, id: &Id) -> usize {
        usize::from(256 - self.own_id.log_distance(id))
    }

    fn entry_mut(&mut self, id: &Id) -> Option<&mut Entry> {
        let index = self.index(id);
        self.buckets.get_mut(index)?.iter_mut().find(|entry| entry.record.id == *id)
    }

    fn bucket_mut(&mut self, id: &Id) -> &mut Vec<Entry> {
        let index = self.index(id);
        if index >= self.buckets.len() {
            self.buckets.resize_with(index + 1, Vec::new);
        }
        &mut self.buckets[index]
    }
}

fn live(bucket: &[Entry]) -> impl Iterator<Item = &Record> {
    bucket.iter().filter(|entry| entry.is_live()).map(|entry| &entry.record)
}

fn evict(cx: &mut Context, bucket: &mut Vec<Entry>, position: usize) {
    cx.emit(&Event::Evicted { peer: bucket.remove(position).record.id.tag() });
}
