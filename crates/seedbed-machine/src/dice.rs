//! Random bits and the integer sampling above them.
//!
//! The generator is SplitMix64 (Steele, Lea and Flood, 2014). The sampling is our own because
//! library distributions change between releases and float functions between machines. Stored
//! traces depend on every value here.

use std::ops::Range;
use std::time::Duration;
use twox_hash::XxHash3_64;

/// The SplitMix64 generator. Its state is public so that a host can set and restore a node's entropy.
#[derive(Clone, Copy, Debug)]
pub struct SplitMix64(pub u64);

impl SplitMix64 {
    /// What each output adds to the state.
    const GAMMA: u64 = 0x9e37_79b9_7f4a_7c15;

    /// The next output.
    #[inline]
    pub const fn next_u64(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(Self::GAMMA);
        Self::scramble(self.0)
    }

    /// The function that turns a state into an output. It also serves as a hash of one word.
    #[inline]
    pub const fn scramble(mut bits: u64) -> u64 {
        bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ (bits >> 31)
    }
}

/// Output number `index` of the generator whose state is `key`.
#[inline]
pub const fn mix(key: u64, index: u64) -> u64 {
    SplitMix64(key.wrapping_add(index.wrapping_mul(SplitMix64::GAMMA))).next_u64()
}

/// Scales 64 random bits to `0..bound`. The bias is below `bound / 2^64`.
#[inline]
pub const fn scale(bits: u64, bound: u64) -> u64 {
    ((bits as u128 * bound as u128) >> 64) as u64
}

/// A stream of random choices that is the same on every machine and in every release.
#[derive(Clone, Debug)]
pub struct Dice {
    state: SplitMix64,
}

impl Dice {
    /// The stream for one purpose. Streams for different purposes do not affect each other.
    pub fn new(seed: u64, purpose: &str) -> Self {
        Self { state: SplitMix64(XxHash3_64::oneshot_with_seed(seed, purpose.as_bytes())) }
    }

    /// A separate stream for item `index`, such as a node, that does not advance this one.
    #[must_use]
    pub fn fork(&self, index: u64) -> Self {
        Self { state: SplitMix64(mix(!self.state.0, index)) }
    }

    /// 64 random bits.
    #[inline]
    pub fn bits(&mut self) -> u64 {
        self.state.next_u64()
    }

    /// Random bytes.
    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        std::array::from_fn(|_| self.bits() as u8)
    }

    /// A number in `0..bound`, or 0 if `bound` is 0.
    #[inline]
    pub fn below(&mut self, bound: u64) -> u64 {
        scale(self.bits(), bound)
    }

    /// True `times` times in `out_of`.
    #[inline]
    pub fn chance(&mut self, times: u64, out_of: u64) -> bool {
        self.below(out_of) < times
    }

    /// A duration drawn evenly from the range, or its start if it is empty.
    pub fn duration(&mut self, range: Range<Duration>) -> Duration {
        let span = u64::try_from(range.end.saturating_sub(range.start).as_nanos()).unwrap_or(u64::MAX);
        range.start + Duration::from_nanos(self.below(span))
    }

    /// A duration from the range, with each doubling about as likely as any other.
    pub fn spread(&mut self, range: Range<Duration>) -> Duration {
        let (low, high) = ((range.start.as_nanos() as u64).max(1), range.end.as_nanos() as u64);
        let doublings = u64::from((high.saturating_sub(1) / low).max(1).ilog2()) + 1;
        let start = low << self.below(doublings);
        self.duration(Duration::from_nanos(start)..Duration::from_nanos(start.saturating_mul(2).min(high)))
    }

    /// One of the items, or `None` if there are none.
    pub fn pick<'a, T>(&mut self, items: &'a [T]) -> Option<&'a T> {
        items.get(self.below(items.len() as u64) as usize)
    }

    /// Puts the items in a random order.
    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        for last in (1..items.len()).rev() {
            items.swap(last, self.below(last as u64 + 1) as usize);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use seedbed_node::millis;

    #[test]
    fn bits_are_the_published_splitmix64_sequence() {
        let mut dice = Dice { state: SplitMix64(1_234_567) };
        let expected = [6457827717110365317, 3203168211198807973, 9817491932198370423];
        assert_eq!([dice.bits(), dice.bits(), dice.bits()], expected);
        assert_eq!(mix(1_234_567, 2), expected[2]);
    }

    #[test]
    fn spread_stays_in_range_and_reaches_both_ends() {
        let mut dice = Dice::new(1, "spread");
        let draws: Vec<_> = (0..1000).map(|_| dice.spread(millis(10)..millis(2000))).collect();
        assert!(draws.iter().all(|draw| (millis(10)..millis(2000)).contains(draw)));
        assert!(draws.iter().filter(|draw| **draw < millis(20)).count() > 80);
        assert!(draws.iter().filter(|draw| **draw > millis(1280)).count() > 80);
    }
}
