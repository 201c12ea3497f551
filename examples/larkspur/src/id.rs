//! Node ids and the XOR metric between them.

use std::fmt;

/// The Keccak-256 of a node's uncompressed public key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(pub [u8; 32]);

impl Id {
    /// The bit length of the XOR of two ids: what FINDNODE calls a distance. 0 for equal ids, else 1 to 256.
    pub fn log_distance(&self, other: &Id) -> u16 {
        match self.top_half() ^ other.top_half() {
            0 => 128 - (self.half(1) ^ other.half(1)).leading_zeros() as u16,
            top => 256 - top.leading_zeros() as u16,
        }
    }

    pub(crate) fn top_half(&self) -> u128 {
        self.half(0)
    }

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
