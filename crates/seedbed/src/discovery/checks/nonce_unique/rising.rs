//! Every encryption of a run in which each key's nonces have only risen, in about six bytes each.
//!
//! The tags are random, so they must be kept whole. A nonce is usually its key's last one plus the same step as the
//! time before, and then takes no room at all. Nothing here can be searched, only read back from the start.

use super::Use;
use super::keys::Keys;
use seedbed_node::discovery::Digest;

/// The length of a [`List`]'s pieces. It leaves room for the heap's header, which would otherwise cost a quarter more.
const PIECE: usize = (1 << 14) - 2;

/// A list kept in pieces, since growing it whole would copy it, and need twice its memory for a moment.
#[derive(Default)]
struct List<T> {
    full: Vec<Vec<T>>,
    last: Vec<T>,
}

impl<T: Copy> List<T> {
    #[inline]
    fn push(&mut self, item: T) {
        if self.last.len() == PIECE {
            self.full.push(std::mem::replace(&mut self.last, Vec::with_capacity(PIECE)));
        }
        self.last.push(item);
    }

    fn iter(&self) -> impl Iterator<Item = T> {
        self.full.iter().flatten().chain(&self.last).copied()
    }
}

/// Uses of one key that follow each other, with nonces a step apart.
#[derive(Clone, Copy, Default)]
#[repr(Rust, packed)]
struct Streak {
    /// The key's number.
    key: u32,
    /// How many uses, with [`JUMP`] added if the first one's nonce is listed.
    length: u8,
}

const JUMP: u8 = 0x80;

#[derive(Default)]
pub(super) struct Rising {
    keys: Keys,
    /// By how much a nonce last exceeded its key's previous one.
    step: u128,
    streaks: List<Streak>,
    /// Each key's first nonce, and each one that changed the step.
    jumps: List<[u8; 12]>,
    tags: List<[u8; 4]>,
}

/// The nonce as a big-endian number.
#[inline]
fn number(nonce: [u8; 12]) -> u128 {
    let (high, low) = (std::array::from_fn(|i| nonce[i]), std::array::from_fn(|i| nonce[8 + i]));
    u128::from(u64::from_be_bytes(high)) << 32 | u128::from(u32::from_be_bytes(low))
}

impl Rising {
    /// Adds a use and returns true, unless its nonce does not rise. After that it is only fit to be read back.
    #[inline]
    pub fn add(&mut self, Use { key, nonce, tag }: Use) -> bool {
        let (key, last) = self.keys.advance(key, nonce);
        let step = match last.map(number) {
            Some(last) if number(nonce) <= last => return false,
            last => last.map(|last| number(nonce) - last),
        };
        self.tags.push(tag);
        if step != Some(self.step) {
            self.step = step.unwrap_or(self.step);
            self.jumps.push(nonce);
            self.streaks.push(Streak { key, length: JUMP + 1 });
        } else if let Some(streak) = self.streaks.last.last_mut()
            && streak.key == key
            && streak.length % JUMP < JUMP - 1
        {
            streak.length += 1;
        } else {
            self.streaks.push(Streak { key, length: 1 });
        }
        true
    }

    /// Shows every use that was added, in order.
    pub fn read_back(&self, mut show: impl FnMut(Use)) {
        let mut keys: Vec<(Digest, Option<u128>)> = self.keys.in_order().map(|key| (key, None)).collect();
        let (mut jumps, mut tags, mut step) = (self.jumps.iter(), self.tags.iter(), 0);
        for streak in self.streaks.iter() {
            let (key, last) = &mut keys[streak.key as usize];
            for (place, tag) in tags.by_ref().take((streak.length % JUMP).into()).enumerate() {
                let nonce = if place == 0 && streak.length > JUMP {
                    let nonce = number(jumps.next().expect("each jump is listed"));
                    step = last.map_or(step, |last| nonce - last);
                    nonce
                } else {
                    last.expect("a key begins with a jump") + step
                };
                *last = Some(nonce);
                show(Use { key: *key, nonce: std::array::from_fn(|i| nonce.to_be_bytes()[4 + i]), tag });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use seedbed_sim::Dice;
    use std::collections::BTreeMap;

    /// Adds uses in streaks of any length, whose nonces rise by `step` but for one time in `odds`, and reads them back.
    fn round_trip(dice: &mut Dice, keys: u64, step: u128, odds: u64, count: usize) -> Rising {
        let (mut rising, mut added, mut highest) = (Rising::default(), Vec::new(), BTreeMap::new());
        while added.len() < count {
            let key = dice.below(keys);
            let longest = if dice.chance(1, 50) { 300 } else { 4 };
            for _ in 0..=dice.below(longest) {
                let rise = if dice.chance(1, odds) { 1 + u128::from(dice.bits()) } else { step };
                let first = u128::from(dice.bits()) * u128::from(dice.below(3) << 20);
                let nonce =
                    highest.entry(key).and_modify(|last| *last += rise).or_insert(first).to_be_bytes();
                let nonce = *nonce.last_chunk().unwrap();
                added.push(Use { key: Digest(key.to_be_bytes()), nonce, tag: dice.bytes() });
                assert!(rising.add(added[added.len() - 1]));
            }
        }
        assert!(!rising.add(added[dice.below(added.len() as u64) as usize]));
        let mut read = Vec::new();
        rising.read_back(|each| read.push(each));
        assert!(read == added);
        rising
    }

    #[test]
    fn every_use_is_read_back_whatever_its_nonce() {
        for seed in 0..200 {
            let dice = &mut Dice::new(seed, "nonces");
            let (keys, step, odds) = (1 << dice.below(12), 1 << dice.below(72), 1 << dice.below(10));
            round_trip(dice, keys, step, odds, if seed < 4 { 5 * PIECE } else { 1000 });
        }
    }

    #[test]
    fn counting_nonces_are_listed_once_for_each_key() {
        let rising = round_trip(&mut Dice::new(1, "nonces"), 10, 1 << 48, u64::MAX, 1000);
        assert_eq!(rising.jumps.iter().count(), 10 + 1, "the step is learnt once");
    }
}
