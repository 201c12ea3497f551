//! Each key's number and last nonce.
//!
//! A storm has a quarter of a million keys and uses them at random, so finding one means waiting for memory. A
//! `HashMap` waits twice, for its control bytes and then for the entry. This table probes the entries themselves.

use seedbed_node::discovery::Digest;

#[derive(Clone, Copy)]
struct Slot {
    key: Digest,
    nonce: [u8; 12],
    number: u32,
}

const VACANT: Slot = Slot { key: Digest([0; 8]), nonce: [0; 12], number: u32::MAX };

impl Slot {
    fn is_vacant(&self) -> bool {
        self.number == VACANT.number
    }
}

pub(super) struct Keys {
    /// At most five eighths are in use. A key has the first that was vacant, from its hash on.
    slots: Vec<Slot>,
    count: usize,
}

impl Default for Keys {
    fn default() -> Self {
        Keys { slots: vec![VACANT; 64], count: 0 }
    }
}

impl Keys {
    /// Makes `nonce` the key's last. Gives the key's number, counting from 0 in order of first use, and its last nonce
    /// until now.
    #[inline]
    pub fn advance(&mut self, key: Digest, nonce: [u8; 12]) -> (u32, Option<[u8; 12]>) {
        let slot = self.slot(key);
        if slot.is_vacant() {
            return (self.add(key, nonce), None);
        }
        (slot.number, Some(std::mem::replace(&mut slot.nonce, nonce)))
    }

    /// The keys, by number.
    pub fn in_order(&self) -> impl Iterator<Item = Digest> {
        let mut used: Vec<_> = self.slots.iter().filter(|slot| !slot.is_vacant()).collect();
        used.sort_unstable_by_key(|slot| slot.number);
        used.into_iter().map(|slot| slot.key)
    }

    fn add(&mut self, key: Digest, nonce: [u8; 12]) -> u32 {
        if 8 * self.count >= 5 * self.slots.len() {
            let larger = vec![VACANT; 2 * self.slots.len()];
            for slot in
                std::mem::replace(&mut self.slots, larger).into_iter().filter(|slot| !slot.is_vacant())
            {
                *self.slot(slot.key) = slot;
            }
        }
        let number = self.count as u32;
        self.count += 1;
        *self.slot(key) = Slot { key, nonce, number };
        number
    }

    /// Where the search for `key` begins.
    #[inline]
    fn home(&self, key: Digest) -> usize {
        // A node may make its digests itself, so they need not look random. Taking the high bits keeps the slots in
        // order as the table grows.
        let hash = key.bits().wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (hash >> (64 - self.slots.len().ilog2())) as usize
    }

    /// The slot that holds `key`, or would.
    #[inline]
    fn slot(&mut self, key: Digest) -> &mut Slot {
        let mut place = self.home(key);
        while self.slots[place].key != key && !self.slots[place].is_vacant() {
            place = (place + 1) & (self.slots.len() - 1);
        }
        &mut self.slots[place]
    }
}
