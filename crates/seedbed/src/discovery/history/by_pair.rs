//! A value for each pair of nodes that needs one.
//!
//! A `HashMap` cannot be asked to prefetch, and took two cache misses in a row for each lookup. Here the place of a pair's
//! key follows from its hash alone, and the values are kept without gaps.

use super::upcoming::Stage;
use seedbed_format::NodeId;
use seedbed_sim::prefetch::prefetch;

/// An odd number near 2^64 divided by the golden ratio, which spreads neighbouring keys apart.
const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Clone, Copy, Default)]
struct Slot {
    key: u32,
    /// One more than the place of its value, or zero if the slot is free.
    number: u32,
}

/// The order of the two nodes makes no difference.
pub(crate) struct PairMap<T> {
    /// A power of two, and at most half are taken. A key that finds its slot taken tries the next.
    slots: Vec<Slot>,
    values: Vec<T>,
}

impl<T> Default for PairMap<T> {
    fn default() -> Self {
        PairMap { slots: vec![Slot::default(); 16], values: Vec::new() }
    }
}

/// Node numbers have 16 bits.
fn key(one: NodeId, other: NodeId) -> u32 {
    one.0.min(other.0) << 16 | one.0.max(other.0)
}

impl<T: Default> PairMap<T> {
    #[inline]
    pub fn get(&self, one: NodeId, other: NodeId) -> Option<&T> {
        let number = self.slots[self.find(key(one, other))].number;
        Some(&self.values[number.checked_sub(1)? as usize])
    }

    /// The pair's value, which is made if it has none.
    pub fn get_mut(&mut self, one: NodeId, other: NodeId) -> &mut T {
        if 2 * self.values.len() == self.slots.len() {
            self.grow();
        }
        let key = key(one, other);
        let place = self.find(key);
        if self.slots[place].number == 0 {
            self.values.push(T::default());
            self.slots[place] = Slot { key, number: self.values.len() as u32 };
        }
        &mut self.values[self.slots[place].number as usize - 1]
    }

    /// Fetches the pair's slot, and at the next stage its value.
    #[inline(always)]
    pub fn prefetch(&self, one: NodeId, other: NodeId, stage: Stage) {
        match stage {
            Stage::Lists => prefetch(&self.slots[self.home(key(one, other))]),
            Stage::Items => self.get(one, other).into_iter().for_each(prefetch),
            Stage::Rows | Stage::Details => {}
        }
    }

    fn home(&self, key: u32) -> usize {
        (u64::from(key).wrapping_mul(SPREAD) >> (u64::BITS - self.slots.len().ilog2())) as usize
    }

    /// The slot that has this key, or else the free one where it belongs.
    #[inline]
    fn find(&self, key: u32) -> usize {
        let mut place = self.home(key);
        while self.slots[place].number != 0 && self.slots[place].key != key {
            place = (place + 1) & (self.slots.len() - 1);
        }
        place
    }

    #[cold]
    fn grow(&mut self) {
        let larger = vec![Slot::default(); 2 * self.slots.len()];
        for slot in std::mem::replace(&mut self.slots, larger).into_iter().filter(|slot| slot.number != 0) {
            let place = self.find(slot.key);
            self.slots[place] = slot;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_pair_keeps_its_own_value_in_either_order() {
        let mut map = PairMap::default();
        let numbers = || (0..60).chain(65_530..65_536);
        let pairs = || {
            numbers()
                .flat_map(|one| numbers().filter(move |&other| one <= other).map(move |other| (one, other)))
        };
        let has_value = |&(one, other): &(u32, u32)| (one + other) % 3 != 1;
        for (one, other) in pairs().filter(has_value) {
            *map.get_mut(NodeId(one), NodeId(other)) = (one, other);
        }
        for pair @ (one, other) in pairs() {
            assert_eq!(map.get(NodeId(other), NodeId(one)).copied(), Some(pair).filter(has_value));
        }
    }
}
