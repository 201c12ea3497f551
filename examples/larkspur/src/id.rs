//! Node ids and the XOR metric between them.

use std::fmt;

/// The Keccak-256 of a node's uncompressed public key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(pub [u8; 32]);

/// The XOR of two ids, ordered as a 256-bit number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Distance(u128, u128);

impl Id {
    /// How far `other` is from this id.
    pub fn distance(&self, other: &Id) -> Distance {
        let (ours, theirs) = (self.halves(), other.halves());
        Distance(ours.0 ^ theirs.0, ours.1 ^ theirs.1)
    }

    /// The bit length of the distance: what FINDNODE calls a distance. 0 for equal ids, else 1 to 256.
    pub fn log_distance(&self, other: &Id) -> u16 {
        match self.distance(other) {
            Distance(0, low) => 128 - low.leading_zeros() as u16,
            Distance(high, _) => 256 - high.leading_zeros() as u16,
        }
    }

    fn halves(&self) -> (u128, u128) {
        let (halves, _) = self.0.as_chunks();
        (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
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
