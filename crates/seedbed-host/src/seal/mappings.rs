//! The list of the anonymous memory that a boot has mapped. It counts against the attempt's memory limit.

use std::ops::Range;

use super::heap::{self, Heap};
use super::layout::without;

/// The mappings of one boot.
pub(super) struct Mappings {
    pub(super) room: Range<usize>,
    /// In order of address. The list itself is on the simulator's heap.
    mapped: Vec<Range<usize>>,
}

impl Mappings {
    pub(super) fn new(room: Range<usize>) -> Self {
        Self { room, mapped: Vec::new() }
    }

    /// How much is mapped.
    pub(super) fn bytes(&self) -> usize {
        self.mapped.iter().map(Range::len).sum()
    }

    /// The start of the first gap of at least `length` bytes.
    pub(super) fn find_gap(&self, length: usize) -> Option<usize> {
        let starts = [self.room.start].into_iter().chain(self.mapped.iter().map(|range| range.end));
        let ends = self.mapped.iter().map(|range| range.start).chain([self.room.end]);
        starts.zip(ends).find(|(start, end)| end - start >= length).map(|(start, _)| start)
    }

    pub(super) fn insert(&mut self, range: Range<usize>) {
        self.remove(&range);
        heap::charge(range.len());
        let place = self.mapped.partition_point(|other| other.start < range.start);
        Heap::SIMULATOR.during(|| self.mapped.insert(place, range));
    }

    pub(super) fn remove(&mut self, hole: &Range<usize>) {
        let before = self.bytes();
        let rest = self.mapped.iter().flat_map(|range| without(range.clone(), hole));
        self.mapped = Heap::SIMULATOR.during(|| rest.collect());
        heap::refund(before - self.bytes());
    }
}
