//! When each link is next free for an arrival, so that links can keep order.
//!
//! This is a hash table with linear probing. Unlike a `HashMap`, it finds an entry with one load.
//! Only links with something in flight matter, and the rest are forgotten whenever it fills.

use seedbed_format::{NodeId, VirtualTime};

/// A sender and a receiver.
pub(crate) type Link = (NodeId, NodeId);

/// An entry whose time is zero is unused.
type Entry = (Link, VirtualTime);

const UNUSED: Entry = ((NodeId(0), NodeId(0)), VirtualTime::ZERO);
const ENTRIES_MIN: usize = 256;

pub(crate) struct Order {
    entries: Vec<Entry>,
    used: usize,
}

impl Default for Order {
    fn default() -> Self {
        Self { entries: vec![UNUSED; ENTRIES_MIN], used: 0 }
    }
}

impl Order {
    /// The earliest time from `wanted` on that comes after everything else sent on the link, and takes it.
    #[inline]
    pub fn next(&mut self, link: Link, now: VirtualTime, wanted: VirtualTime) -> VirtualTime {
        if self.used > self.entries.len() / 2 {
            self.forget_before(now);
        }
        let free = self.entry(link);
        let time = wanted.max(*free);
        *free = VirtualTime(time.0.saturating_add(1));
        time
    }

    #[inline]
    fn home(&self, (from, to): Link) -> usize {
        let bits = (u64::from(from.0) << 32 | u64::from(to.0)).wrapping_mul(crate::dice::GAMMA);
        crate::dice::scale(bits, self.entries.len() as u64) as usize
    }

    /// As [`next`](Self::next), without taking the time.
    pub fn peek(&self, link: Link, wanted: VirtualTime) -> VirtualTime {
        wanted.max(self.entries[self.index(link)].1)
    }

    /// Where the link's entry is, or else where it would go.
    #[inline]
    fn index(&self, link: Link) -> usize {
        let mut index = self.home(link);
        while self.entries[index].1 != UNUSED.1 && self.entries[index].0 != link {
            index = if index + 1 == self.entries.len() { 0 } else { index + 1 };
        }
        index
    }

    /// The link's time. The caller must leave it above zero.
    #[inline]
    fn entry(&mut self, link: Link) -> &mut VirtualTime {
        let index = self.index(link);
        let (owner, time) = &mut self.entries[index];
        self.used += usize::from(*time == UNUSED.1);
        *owner = link;
        time
    }

    #[cold]
    fn forget_before(&mut self, now: VirtualTime) {
        let live: Vec<_> = self.entries.drain(..).filter(|&(_, free)| free > now).collect();
        self.entries.resize(ENTRIES_MIN.max(8 * live.len()), UNUSED);
        self.used = 0;
        for (link, free) in live {
            *self.entry(link) = free;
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
                let expected = map.get(&(from, to)).map_or(wanted, |last| wanted.max(last + 1));
                map.insert((from, to), expected);
                assert_eq!(order.peek((from, to), VirtualTime(wanted)).0, expected);
                assert_eq!(order.next((from, to), VirtualTime(now), VirtualTime(wanted)).0, expected);
            }
        }
    }
}
