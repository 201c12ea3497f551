//! The routing table: up to 16 records at each logarithmic distance from the node.
//!
//! Only live entries are handed on. A stored sequence number never falls, and every change is reported.

use seedbed_node::discovery::Event;
use seedbed_node::{VirtualTime, prefetch};

use crate::bucket::{Brief, Bucket, Listing};
use crate::id::Id;
use crate::node::Context;
use crate::wire::record::Record;
use crate::{Defect, Defects};

/// Kademlia's k.
const BUCKET_SIZE: usize = 16;
/// This many failed requests in a row stop an entry being handed on.
const FAILURES_UNTIL_SILENT: u8 = 2;
/// This many evict it, unless the table is so small that the fault is as likely to be ours.
const FAILURES_UNTIL_EVICTED: u8 = 4;

pub struct Table {
    own_id: Id,
    defects: Defects,
    /// Farthest first, and only as many as have been needed.
    buckets: Vec<Bucket>,
}

impl Table {
    pub fn new(own_id: Id, defects: Defects) -> Self {
        Table { own_id, defects, buckets: Vec::new() }
    }

    /// The record stored for `id`.
    pub fn get(&self, id: &Id) -> Option<&Record> {
        let bucket = self.buckets.get(self.index(id))?;
        Some(bucket.record(bucket.position(id, |_| true)?))
    }

    /// The `count` records closest to `target`, live or not.
    pub fn closest(&self, target: &Id, count: usize) -> impl Iterator<Item = &Record> {
        let target = target.tag();
        let mut entries: Vec<_> =
            self.entries().map(|(brief, place)| (brief.tag.distance(target), place)).collect();
        entries.sort_unstable_by_key(|&(distance, _)| distance);
        entries.into_iter().take(count).map(|(_, (index, position))| self.buckets[index].record(position))
    }

    /// The live records, nearest bucket first.
    pub fn live(&self) -> impl Iterator<Item = Listing<'_>> {
        self.buckets.iter().rev().flat_map(Bucket::listings)
    }

    /// The live records at a distance from 1 to 256.
    pub fn live_at(&self, distance: u16) -> impl Iterator<Item = Listing<'_>> {
        self.buckets.get(usize::from(256 - distance)).into_iter().flat_map(Bucket::listings)
    }

    /// Takes in a record whose owner has just answered at the address in it.
    pub fn add_live(&mut self, cx: &mut Context, record: &Record) {
        if record.id == self.own_id || record.addr.is_none() {
            return;
        }
        let bucket = self.bucket_mut(&record.id);
        let position = match bucket.position(&record.id, |_| true) {
            Some(position) if record.seq > bucket.briefs()[position].seq => {
                bucket.replace(position, record.clone());
                cx.emit(&record.stored());
                position
            }
            Some(position) if record.addr == bucket.record(position).addr => position,
            None if make_room(cx, bucket) => {
                cx.emit(&record.stored());
                bucket.push(record.clone())
            }
            _ => return,
        };
        let brief = bucket.brief_mut(position);
        (brief.live, brief.failures, brief.checked_at) = (true, 0, cx.now());
    }

    /// Takes in a record that came with no proof of its address. It can only update an entry.
    pub fn hear_of(&mut self, cx: &mut Context, record: &Record<&[u8]>) {
        self.update(cx, record, self.defects.has(Defect::HearsayOverwritesRecord));
    }

    /// Replaces an entry's record with any other of its peer's. Only defects do this.
    pub fn overwrite(&mut self, cx: &mut Context, record: &Record<&[u8]>) {
        self.update(cx, record, true);
    }

    #[inline]
    fn update(&mut self, cx: &mut Context, record: &Record<&[u8]>, overwrites: bool) {
        let is_replaced =
            |held: &Brief| if overwrites { record.seq != held.seq } else { record.seq > held.seq };
        let index = self.index(&record.id);
        let Some(bucket) = self.buckets.get_mut(index).filter(|_| record.addr.is_some()) else { return };
        let Some(position) = bucket.position(&record.id, is_replaced) else { return };
        if record.addr != bucket.record(position).addr {
            let brief = bucket.brief_mut(position);
            (brief.live, brief.failures, brief.checked_at) = (false, 0, VirtualTime::ZERO);
        }
        bucket.replace(position, record.keep());
        cx.emit(&bucket.record(position).stored());
    }

    /// Notes that a request to the address in `record` went unanswered.
    pub fn note_failure(&mut self, cx: &mut Context, record: &Record) {
        let can_spare_one = self.entries().count() > BUCKET_SIZE;
        let bucket = self.bucket_mut(&record.id);
        let position = bucket.position(&record.id, |_| true);
        let Some(position) = position.filter(|&at| bucket.record(at).addr == record.addr) else { return };
        let brief = bucket.brief_mut(position);
        brief.failures = brief.failures.saturating_add(1);
        brief.live &= brief.failures < FAILURES_UNTIL_SILENT;
        if brief.failures >= FAILURES_UNTIL_EVICTED && can_spare_one {
            evict(cx, bucket, position);
        }
    }

    /// Picks the entry that has gone unchecked longest, and puts it at the back of the line.
    pub fn next_to_ping(&mut self, now: VirtualTime) -> Option<Record> {
        let (_, (index, position)) = self.entries().min_by_key(|(brief, _)| brief.checked_at)?;
        self.buckets[index].brief_mut(position).checked_at = now;
        Some(self.buckets[index].record(position).clone())
    }

    pub fn prefetch_buckets(&self) {
        prefetch(self.buckets.as_slice());
    }

    /// Fetches what is needed to find `id`'s entry. The records that it relays mostly fall in the same bucket.
    pub fn prefetch_bucket_of(&self, id: &Id) {
        self.buckets.get(self.index(id)).into_iter().for_each(|bucket| prefetch(bucket.briefs()));
    }

    /// Fetches what [`live_at`](Self::live_at) will read.
    pub fn prefetch_at(&self, distance: u16) {
        self.buckets.get(usize::from(256 - distance)).into_iter().for_each(Bucket::prefetch_listings);
    }

    /// Every entry, with its bucket's index and its position there.
    fn entries(&self) -> impl Iterator<Item = (&Brief, (usize, usize))> {
        self.buckets.iter().enumerate().flat_map(|(index, bucket)| {
            bucket.briefs().iter().enumerate().map(move |(position, brief)| (brief, (index, position)))
        })
    }

    fn index(&self, id: &Id) -> usize {
        usize::from(256 - self.own_id.log_distance(id))
    }

    fn bucket_mut(&mut self, id: &Id) -> &mut Bucket {
        let index = self.index(id);
        if index >= self.buckets.len() {
            self.buckets.resize_with(index + 1, Bucket::default);
        }
        &mut self.buckets[index]
    }
}

/// Peers that have stayed up are the likeliest to stay up, so a newcomer displaces none that is live.
fn make_room(cx: &mut Context, bucket: &mut Bucket) -> bool {
    if bucket.briefs().len() == BUCKET_SIZE {
        let Some(position) = bucket.briefs().iter().position(|brief| !brief.live) else { return false };
        evict(cx, bucket, position);
    }
    true
}

fn evict(cx: &mut Context, bucket: &mut Bucket, position: usize) {
    cx.emit(&Event::Evicted { peer: bucket.remove(position).id.tag() });
}
