//! The routing table: up to 16 records at each logarithmic distance from the node.
//!
//! Only live entries are handed on. A stored sequence number never falls, and every change is reported.

use seedbed_node::VirtualTime;
use seedbed_node::discovery::Event;

use crate::bucket::{BUCKET_SIZE, Bucket, Health};
use crate::id::Id;
use crate::known::Known;
use crate::node::Context;
use crate::{Defect, Defects};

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
    pub fn get(&self, id: &Id) -> Option<&Known> {
        let bucket = self.buckets.get(self.index(id))?;
        Some(&bucket.records()[bucket.position(id)?])
    }

    /// The `count` records closest to `target`, live or not, in any order.
    pub fn closest(&self, target: &Id, count: usize) -> impl Iterator<Item = &Known> {
        let mut records = Vec::with_capacity(self.buckets.len() * BUCKET_SIZE);
        for bucket in &self.buckets {
            records.extend(
                bucket.records().iter().map(|record| (record.id.tag().distance(target.tag()), record)),
            );
        }
        if records.len() > count {
            records.select_nth_unstable_by_key(count, |&(distance, _)| distance);
        }
        records.into_iter().take(count).map(|(_, record)| record)
    }

    /// The live records, nearest bucket first.
    pub fn live(&self) -> impl Iterator<Item = &Known> {
        self.buckets.iter().rev().flat_map(Bucket::live)
    }

    /// The bucket for a distance from 1 to 256, if it has ever been needed.
    pub fn bucket_at(&self, distance: u16) -> Option<&Bucket> {
        self.buckets.get(usize::from(256 - distance))
    }

    /// Takes in a record whose owner has just answered at the address in it.
    pub fn add_live(&mut self, cx: &mut Context, record: &Known) {
        if record.id == self.own_id || record.addr.is_none() {
            return;
        }
        let bucket = self.bucket_mut(&record.id);
        let position = match bucket.position(&record.id) {
            Some(position) if record.seq > bucket.records()[position].seq => {
                bucket.replace(position, record.clone());
                cx.emit(&record.stored());
                position
            }
            Some(position) if record.addr == bucket.records()[position].addr => position,
            None if make_room(cx, bucket) => {
                cx.emit(&record.stored());
                bucket.push(record.clone())
            }
            _ => return,
        };
        (bucket.health[position], bucket.checked_at[position]) =
            (Health { live: true, failures: 0 }, cx.now());
    }

    /// Takes in a record that came with no proof of its address. It can only update an entry.
    #[inline]
    pub fn hear_of(&mut self, cx: &mut Context, record: &Known) {
        self.update(cx, record, self.defects.has(Defect::HearsayOverwritesRecord));
    }

    /// Replaces an entry's record with any other of its peer's. Only defects do this.
    pub fn overwrite(&mut self, cx: &mut Context, record: &Known) {
        self.update(cx, record, true);
    }

    #[inline]
    fn update(&mut self, cx: &mut Context, record: &Known, overwrites: bool) {
        let index = self.index(&record.id);
        let Some(bucket) = self.buckets.get_mut(index) else { return };
        let Some(position) = bucket.position(&record.id) else { return };
        let held = &bucket.records()[position];
        if record.seq == held.seq || record.seq < held.seq && !overwrites || record.addr.is_none() {
            return;
        }
        if record.addr != held.addr {
            bucket.doubt(position);
        }
        bucket.replace(position, record.clone());
        cx.emit(&record.stored());
    }

    /// Notes that a request to the address in `record` went unanswered.
    pub fn note_failure(&mut self, cx: &mut Context, record: &Known) {
        let can_spare_one = self.places().count() > BUCKET_SIZE;
        let bucket = self.bucket_mut(&record.id);
        let position = bucket.position(&record.id);
        let Some(position) = position.filter(|&at| bucket.records()[at].addr == record.addr) else { return };
        let health = &mut bucket.health[position];
        health.failures = health.failures.saturating_add(1);
        health.live &= health.failures < FAILURES_UNTIL_SILENT;
        if health.failures >= FAILURES_UNTIL_EVICTED && can_spare_one {
            evict(cx, bucket, position);
        }
    }

    /// Picks the entry that has gone unchecked longest, and puts it at the back of the line.
    pub fn next_to_ping(&mut self, now: VirtualTime) -> Option<Known> {
        let (index, position) =
            self.places().min_by_key(|&(index, position)| self.buckets[index].checked_at[position])?;
        self.buckets[index].checked_at[position] = now;
        Some(self.buckets[index].records()[position].clone())
    }

    /// For every entry, its bucket's index and its position there.
    fn places(&self) -> impl Iterator<Item = (usize, usize)> {
        let buckets = self.buckets.iter().enumerate();
        buckets.flat_map(|(index, bucket)| (0..bucket.records().len()).map(move |position| (index, position)))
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
    if bucket.records().len() == BUCKET_SIZE {
        let Some(position) = bucket.health.iter().position(|health| !health.live) else { return false };
        evict(cx, bucket, position);
    }
    true
}

fn evict(cx: &mut Context, bucket: &mut Bucket, position: usize) {
    cx.emit(&Event::Evicted { peer: bucket.remove(position).id.tag() });
}
