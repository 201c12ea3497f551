//! Node ids and the XOR metric between them.

use std::fmt;

use seedbed_node::discovery::{PeerId, PeerTag};

/// The Keccak-256 of a node's uncompressed public key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(pub [u8; 32]);

impl Id {
    /// The XOR of two ids. Compared as arrays, a smaller distance means a closer node.
    pub fn distance(&self, other: &Id) -> [u8; 32] {
        std::array::from_fn(|index| self.0[index] ^ other.0[index])
    }

    /// The bit length of the XOR of two ids: what FINDNODE calls a distance. 0 for equal ids, else 1 to 256.
    pub fn log_distance(&self, other: &Id) -> u16 {
        let distance = self.distance(other);
        let Some(first) = distance.iter().position(|&byte| byte != 0) else { return 0 };
        256 - 8 * first as u16 - distance[first].leading_zeros() as u16
    }

    /// The short form by which events name this node.
    pub fn tag(&self) -> PeerTag {
        PeerId(self.0).tag()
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
