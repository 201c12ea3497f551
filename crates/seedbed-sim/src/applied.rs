//! The decisions that a run has applied, which only a failure reads.
//!
//! There can be millions. They are kept in pieces, since a list that doubles needs three times its memory for a moment.

use seedbed_format::schedule::Decision;

/// Large enough for a piece's memory to be given back when it is freed.
const PIECE: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Applied {
    full: Vec<Vec<Decision>>,
    last: Vec<Decision>,
}

impl Applied {
    pub fn len(&self) -> usize {
        self.full.len() * PIECE + self.last.len()
    }

    #[inline]
    pub fn push(&mut self, decision: Decision) {
        if self.last.len() == PIECE {
            self.full.push(std::mem::replace(&mut self.last, Vec::with_capacity(PIECE)));
        }
        self.last.push(decision);
    }

    pub fn get_mut(&mut self, index: usize) -> &mut Decision {
        &mut self.full.get_mut(index / PIECE).unwrap_or(&mut self.last)[index % PIECE]
    }

    pub fn iter(&self) -> impl Iterator<Item = &Decision> {
        self.full.iter().flatten().chain(&self.last)
    }

    pub fn take(&mut self) -> Vec<Decision> {
        let mut all = Vec::with_capacity(self.len());
        all.extend(self.full.drain(..).flatten().chain(self.last.drain(..)));
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use seedbed_format::schedule::Fate;
    use seedbed_format::{EventId, NodeId};

    fn drop_of(id: usize) -> Decision {
        Decision::Datagram { id: EventId(id as u64), from: NodeId(0), to: NodeId(1), fate: Fate::Drop }
    }

    #[test]
    fn acts_like_one_list_on_both_sides_of_a_piece() {
        for count in [0, 1, PIECE, PIECE + 1, 2 * PIECE, 2 * PIECE + 7] {
            let (mut applied, mut list) = (Applied::default(), Vec::from_iter((0..count).map(drop_of)));
            list.iter().for_each(|decision| applied.push(decision.clone()));
            for index in [0, PIECE - 1, PIECE, 2 * PIECE - 1, 2 * PIECE].into_iter().filter(|&it| it < count)
            {
                (*applied.get_mut(index), list[index]) = (drop_of(!index), drop_of(!index));
            }
            assert_eq!(applied.len(), count);
            assert!(applied.iter().eq(&list));
            assert!(applied.full.iter().chain([&applied.last]).all(|piece| piece.capacity() <= PIECE));
            assert!(applied.take() == list);
            assert_eq!(applied.len(), 0);
        }
    }
}
