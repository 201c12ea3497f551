//! Pairs the items of two lists, in a time that grows with their length.

use std::collections::HashMap;
use std::hash::Hash;

pub(super) struct Pairing<'a, T> {
    lists: [&'a [T]; 2],
    /// The places in each list that have no partner yet, in order.
    pub left: [Vec<usize>; 2],
    pub pairs: Vec<[usize; 2]>,
}

impl<'a, T> Pairing<'a, T> {
    pub fn new(lists: [&'a [T]; 2]) -> Self {
        Self { lists, left: lists.map(|list| Vec::from_iter(0..list.len())), pairs: Vec::new() }
    }

    /// Pairs those that are left and have the same `key`, the first with the first.
    pub fn by<Key: Eq + Hash>(mut self, key: impl Fn(&'a T) -> Key) -> Self {
        let ([old, new], mut free) = (self.lists, HashMap::<_, Vec<_>>::new());
        for place in self.left[1].drain(..).rev() {
            free.entry(key(&new[place])).or_default().push(place);
        }
        self.left[0].retain(|&place| {
            let partner = free.get_mut(&key(&old[place])).and_then(Vec::pop);
            self.pairs.extend(partner.map(|partner| [place, partner]));
            partner.is_none()
        });
        self.left[1].extend(free.into_values().flatten());
        self.left[1].sort_unstable();
        self.pairs.sort_unstable();
        self
    }

    pub fn is_complete(&self) -> bool {
        self.left.iter().all(Vec::is_empty)
    }

    /// Whether those that have partners come in the same order as these do.
    pub fn is_in_order(&self) -> bool {
        self.pairs.is_sorted_by_key(|[_, new]| new)
    }
}
