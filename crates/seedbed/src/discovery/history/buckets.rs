//! The entries of one node's table, by bucket.
//!
//! Every record of every answer is looked up at both ends, long after the table has left the processor's cache. So the little
//! that those checks read is kept apart from the entries, and that of one bucket lies together.

use super::entry::TableEntry;
use super::upcoming::prefetch_list;
use seedbed_node::discovery::PeerTag;
use seedbed_sim::prefetch::prefetch;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

/// One for each length of the prefix that two tags can share. The last is that of the owner itself.
const BUCKETS: usize = 8 * size_of::<PeerTag>() + 1;

/// What is read most often of an entry.
#[derive(Clone, Copy)]
pub(crate) struct Brief {
    pub peer: PeerTag,
    pub has_ever_failed: bool,
    /// The low bits of the sequence number, as in a record's tag.
    pub seq: u32,
    /// Its place in [`Table::entries`].
    place: u32,
}

#[repr(C)]
pub(crate) struct Table {
    /// In the order of their buckets, the farthest first.
    briefs: Vec<Brief>,
    entries: Vec<(PeerTag, TableEntry)>,
    /// The id that distances are measured from. It is arbitrary until the node has told its own.
    owner: PeerTag,
    /// Where each bucket starts in `briefs`, and where the last one ends.
    starts: [u32; BUCKETS + 1],
    /// For each of `entries`, its address if it has only one, of IPv4.
    sole_ips: Vec<Option<Ipv4Addr>>,
}

fn sole_ip(entry: &TableEntry) -> Option<Ipv4Addr> {
    let mut addresses = entry.addresses();
    let (Some(SocketAddr::V4(sole)), None) = (addresses.next(), addresses.next()) else { return None };
    Some(*sole.ip())
}

impl Default for Table {
    fn default() -> Self {
        Table {
            briefs: Vec::new(),
            entries: Vec::new(),
            owner: PeerTag([0; 6]),
            starts: [0; _],
            sole_ips: Vec::new(),
        }
    }
}

impl Table {
    pub fn len(&self) -> usize {
        self.briefs.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (PeerTag, &TableEntry)> {
        self.with_entries(&self.briefs)
    }

    /// The peers whose entries have an address that passes `test`, in no order.
    pub fn peers_at(&self, test: impl Fn(IpAddr) -> bool) -> impl Iterator<Item = PeerTag> {
        self.sole_ips
            .iter()
            .zip(&self.entries)
            .filter(move |(sole, (_, entry))| match **sole {
                Some(ip) => test(ip.into()),
                None => entry.addresses().any(|held| test(held.ip())),
            })
            .map(|(_, (peer, _))| *peer)
    }

    pub fn contains(&self, peer: PeerTag) -> bool {
        self.brief(peer).is_some()
    }

    pub fn get(&self, peer: PeerTag) -> Option<&TableEntry> {
        Some(self.entry(self.brief(peer)?))
    }

    #[inline]
    pub fn brief(&self, peer: PeerTag) -> Option<&Brief> {
        Some(&self.briefs[self.position(peer)?])
    }

    /// The bucket that a peer belongs in.
    pub fn bucket(&self, peer: PeerTag) -> &[Brief] {
        self.briefs_in(self.bucket_of(peer))
    }

    pub fn entry(&self, brief: &Brief) -> &TableEntry {
        &self.entries[brief.place as usize].1
    }

    /// [`TableEntry::failures_least`], without reading an entry that has never failed.
    pub fn failures_least(&self, brief: &Brief) -> u32 {
        if brief.has_ever_failed { self.entry(brief).failures_least } else { 0 }
    }

    /// The bucket at a logarithmic distance, which is 0 for the owner itself.
    pub fn at_distance(&self, distance: u16) -> impl Iterator<Item = (PeerTag, &TableEntry)> {
        self.with_entries(self.briefs_at(distance))
    }

    /// Among thousands of nodes, few peers are beyond the first dozen buckets.
    #[inline(always)]
    pub(super) fn prefetch(&self) {
        prefetch(&self.briefs);
        prefetch(&self.starts[..=12]);
    }

    pub(super) fn prefetch_at_distance(&self, distance: u16) {
        prefetch_list(self.briefs_at(distance));
    }

    pub(super) fn prefetch_bucket(&self, peer: PeerTag) {
        prefetch_list(self.bucket(peer));
    }

    /// Adds an entry for a peer that has none.
    pub(super) fn insert(&mut self, peer: PeerTag, entry: TableEntry) {
        let (bucket, place) = (self.bucket_of(peer), self.entries.len() as u32);
        let brief = Brief { peer, has_ever_failed: entry.has_ever_failed, seq: entry.seq as u32, place };
        self.briefs.insert(self.starts[bucket + 1] as usize, brief);
        self.starts[bucket + 1..].iter_mut().for_each(|start| *start += 1);
        self.sole_ips.push(sole_ip(&entry));
        self.entries.push((peer, entry));
    }

    /// Changes the peer's entry, if it has one.
    pub(super) fn update(&mut self, peer: PeerTag, change: impl FnOnce(&mut TableEntry)) {
        let Some(position) = self.position(peer) else { return };
        let brief = &mut self.briefs[position];
        let entry = &mut self.entries[brief.place as usize].1;
        change(entry);
        self.sole_ips[brief.place as usize] = sole_ip(entry);
        (brief.has_ever_failed, brief.seq) = (entry.has_ever_failed, entry.seq as u32);
    }

    pub(super) fn remove(&mut self, peer: PeerTag) {
        let Some(position) = self.position(peer) else { return };
        let (bucket, place) = (self.bucket_of(peer), self.briefs.remove(position).place);
        self.starts[bucket + 1..].iter_mut().for_each(|start| *start -= 1);
        self.entries.swap_remove(place as usize);
        self.sole_ips.swap_remove(place as usize);
        if let Some(&(moved, _)) = self.entries.get(place as usize) {
            let position = self.position(moved).expect("each entry has a brief");
            self.briefs[position].place = place;
        }
    }

    pub(super) fn clear(&mut self) {
        self.briefs.clear();
        self.entries.clear();
        self.sole_ips.clear();
        self.starts.fill(0);
    }

    pub(super) fn set_owner(&mut self, owner: PeerTag) {
        if owner != self.owner {
            let old = std::mem::replace(self, Table { owner, ..Table::default() });
            old.entries.into_iter().for_each(|(peer, entry)| self.insert(peer, entry));
        }
    }

    fn bucket_of(&self, peer: PeerTag) -> usize {
        BUCKETS - 1 - (u64::BITS - self.owner.distance(peer).leading_zeros()) as usize
    }

    fn briefs_at(&self, distance: u16) -> &[Brief] {
        match 256_usize.checked_sub(distance.into()) {
            Some(256) => self.briefs_in(BUCKETS - 1),
            Some(bucket) if bucket < BUCKETS - 1 => self.briefs_in(bucket),
            _ => &[],
        }
    }

    fn briefs_in(&self, bucket: usize) -> &[Brief] {
        &self.briefs[self.starts[bucket] as usize..self.starts[bucket + 1] as usize]
    }

    #[inline]
    fn position(&self, peer: PeerTag) -> Option<usize> {
        let bucket = self.bucket_of(peer);
        let within = self.briefs_in(bucket).iter().position(|brief| brief.peer == peer)?;
        Some(self.starts[bucket] as usize + within)
    }

    fn with_entries<'a>(&'a self, briefs: &'a [Brief]) -> impl Iterator<Item = (PeerTag, &'a TableEntry)> {
        briefs.iter().map(|brief| (brief.peer, self.entry(brief)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::discovery::fixture::any_tag;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use seedbed_node::VirtualTime;
    use seedbed_node::discovery::Digest;
    use std::collections::BTreeMap;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn a_table_agrees_with_a_plain_map(steps in prop::collection::vec((0..24, any_tag(), any::<u64>()), 0..80)) {
            let (mut table, mut model) = (Table::default(), BTreeMap::new());
            for &(step, peer, seq) in &steps {
                match step {
                    0 => _ = (table.clear(), model.clear()),
                    1..3 => table.set_owner(peer),
                    3..10 => _ = (table.remove(peer), model.remove(&peer)),
                    _ if model.insert(peer, seq).is_some() => table.update(peer, |entry| entry.seq = seq),
                    _ => table.insert(peer, TableEntry::new(seq, Digest([0; 8]), None, VirtualTime::ZERO)),
                }
            }
            for (_, peer, _) in steps {
                prop_assert_eq!(table.get(peer).map(|entry| &entry.seq), model.get(&peer));
                prop_assert_eq!(table.brief(peer).map(|brief| brief.seq), model.get(&peer).map(|&seq| seq as u32));
            }
            for distance in 0..260 {
                let held: BTreeMap<_, _> = table.at_distance(distance).map(|(peer, entry)| (peer, entry.seq)).collect();
                let mut expected = model.clone();
                expected.retain(|&peer, _| table.owner.log_distance(peer).unwrap_or(0) == distance);
                prop_assert_eq!(held, expected);
            }
        }
    }
}
