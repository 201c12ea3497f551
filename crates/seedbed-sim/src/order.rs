//! The last arrival on each link, so that links can keep order.
//!
//! This is a hash table with linear probing. Unlike a `HashMap`, it finds an entry with one load.
//! Only links with something in flight matter, and the rest are forgotten whenever it fills.

use seedbed_format::{NodeId, VirtualTime};

/// A sender and a receiver.
pub(crate) type Link = (NodeId, NodeId);

/// An entry whose time is zero is free.
type Entry = (Link, VirtualTime);

const FREE: Entry = ((NodeId(0), NodeId(0)), VirtualTime::ZERO);
const ENTRIES_MIN: usize = 256;

pub(crate) struct Order {
    entries: Vec<Entry>,
    used: usize,
}

impl Default for Order {
    fn default() -> Self {
        Self { entries: vec![FREE; ENTRIES_MIN], used: 0 }
    }
}

impl Order {
    /// The earliest time from `wanted` on that comes after everything else sent on the link, and takes it.
    #[inline]
    pub fn next(&mut self, link: Link, now: VirtualTime, wanted: VirtualTime) -> VirtualTime {
        if self.used > self.entries.len() / 2 {
            self.forget_before(now);
        }
        let last = self.entry(link);
        *last = wanted.max(VirtualTime(last.0.saturating_add(1)));
        *last
    }

    #[inline]
    fn home(&self, (from, to): Link) -> usize {
        let bits = (u64::from(from.0) << 32 | u64::from(to.0)).wrapping_mul(crate::dice::GAMMA);
        crate::dice::scale(bits, self.entries.len() as u64) as usize
    }

    /// The latest time that has been taken on the link, unless that has passed and been forgotten.
    pub fn last(&self, link: Link) -> Option<VirtualTime> {
        Some(self.entries[self.index(link)].1).filter(|&last| last != FREE.1)
    }

    /// Where the link's entry is, or else where it would go.
    #[inline]
    fn index(&self, link: Link) -> usize {
        let mut index = self.home(link);
        while self.entries[index].1 != FREE.1 && self.entries[index].0 != link {
            index = if index + 1 == self.entries.len() { 0 } else { index + 1 };
        }
        index
    }

    /// The link's time. The caller must leave it above zero.
    #[inline]
    fn entry(&mut self, link: Link) -> &mut VirtualTime {
        let index = self.index(link);
        let (owner, last) = &mut self.entries[index];
        self.used += usize::from(*last == FREE.1);
        *owner = link;
        last
    }

    #[cold]
    fn forget_before(&mut self, now: VirtualTime) {
        let live: Vec<_> =
            self.entries.drain(..).filter(|&(_, last)| last >= now && last != FREE.1).collect();
        self.entries.resize(ENTRIES_MIN.max(8 * live.len()), FREE);
        self.used = 0;
        for (link, last) in live {
            *self.entry(link) = last;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Dice;
    use std::collections::BTreeMap;

    #[test]
    fn gives_the_same_times_as_a_map_that_forgets_nothing() {
        for seed in 0..20 {
            let (mut dice, mut now) = (Dice::new(seed, "order"), 0);
            let (mut order, mut map) = (Order::default(), BTreeMap::new());
            for sent in 0..10_000 {
                now += u64::from(sent > 500 && dice.chance(1, 1 + seed));
                let [from, to] = [(); 2].map(|()| NodeId(dice.below(20 + 3 * seed) as u32));
                let wanted = now + dice.below(1 + 10 * seed);
                let last = map.entry((from, to)).or_insert(0);
                *last = wanted.max(*last + 1);
                assert_eq!(order.next((from, to), VirtualTime(now), VirtualTime(wanted)).0, *last);
            }
        }
    }
}
