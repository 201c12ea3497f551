//! Node ids and the XOR metric between them.

use std::fmt;

use seedbed_node::discovery::{PeerId, PeerTag};

/// The Keccak-256 of a node's uncompressed public key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(pub [u8; 32]);

impl Id {
    /// The XOR of two ids, as its high and low halves. A smaller distance means a closer node.
    #[inline]
    pub fn distance(&self, other: &Id) -> [u128; 2] {
        [self.half(0) ^ other.half(0), self.half(1) ^ other.half(1)]
    }

    /// The bit length of the XOR of two ids: what FINDNODE calls a distance. 0 for equal ids, else 1 to 256.
    #[inline]
    pub fn log_distance(&self, other: &Id) -> u16 {
        match self.distance(other) {
            [0, low] => 128 - low.leading_zeros() as u16,
            [high, _] => 256 - high.leading_zeros() as u16,
        }
    }

    /// The short form by which events name this node.
    #[inline]
    pub fn tag(&self) -> PeerTag {
        PeerId(self.0).tag()
    }

    #[inline]
    fn half(&self, index: usize) -> u128 {
        u128::from_be_bytes(self.0.as_chunks().0[index])
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0[..4].iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_distance_is_the_position_of_the_highest_differing_bit() {
        let zero = Id([0; 32]);
        assert_eq!(zero.log_distance(&zero), 0);
        for bit in 0..256 {
            let mut other = zero;
            other.0[31] = 1;
            other.0[31 - bit / 8] |= 1 << (bit % 8);
            assert_eq!(usize::from(zero.log_distance(&other)), bit + 1);
        }
    }
}
