//! The lists of what a boot has mapped. Its anonymous memory counts against the attempt's memory limit.

use std::ops::Range;

use super::heap::{self, Heap};
use super::layout::without;

/// Each writable stretch among watched pages takes two of the mappings that `vm.max_map_count` allows the whole run.
/// So only the boot that is running may have many.
const OPENED_MAX: usize = 4096;
const OPENED_BETWEEN_TURNS_MAX: usize = 32;

/// The mappings of one boot.
pub(super) struct Mappings {
    room: Range<usize>,
    file_room: Range<usize>,
    /// In order of address. The list itself is on the simulator's heap.
    mapped: Vec<Range<usize>>,
    /// Anonymous memory that has never been accessible. It is only address space, and counts for nothing.
    reserved: Vec<Range<usize>>,
    /// The mappings of files, and their caches, which lie outside both rooms.
    files: Vec<Range<usize>>,
    /// The pages of files that are read-only just so that a store into them is noticed, and those where one has been.
    watched: Vec<Range<usize>>,
    pub(super) stored_pages: Vec<usize>,
    /// The stretches of watched pages that have been made writable, oldest first.
    opened: Vec<Range<usize>>,
}

impl Mappings {
    pub(super) fn new(room: Range<usize>, file_room: Range<usize>) -> Self {
        Self {
            room,
            file_room,
            mapped: Vec::new(),
            reserved: Vec::new(),
            files: Vec::new(),
            watched: Vec::new(),
            stored_pages: Vec::new(),
            opened: Vec::new(),
        }
    }

    /// How much anonymous memory is mapped.
    pub(super) fn bytes(&self) -> usize {
        self.mapped.iter().map(Range::len).sum()
    }

    /// The start of the first gap of at least `length` bytes.
    pub(super) fn find_gap(&self, length: usize) -> Option<usize> {
        self.find_gap_in(&self.room, length).or_else(|| self.find_gap_in(&self.file_room, length))
    }

    fn find_gap_in(&self, room: &Range<usize>, length: usize) -> Option<usize> {
        Heap::SIMULATOR.during(|| {
            let mut taken: Vec<_> = self.all().filter(|range| room.contains(&range.start)).collect();
            taken.sort_unstable_by_key(|range| range.start);
            let starts = [room.start].into_iter().chain(taken.iter().map(|range| range.end));
            let ends = taken.iter().map(|range| range.start).chain([room.end]);
            starts.zip(ends).find(|(start, end)| end - start >= length).map(|(start, _)| start)
        })
    }

    pub(super) fn has_room_at(&self, range: &Range<usize>) -> bool {
        [&self.room, &self.file_room].iter().any(|room| room.start <= range.start && range.end <= room.end)
    }

    pub(super) fn all(&self) -> impl Iterator<Item = &Range<usize>> {
        self.mapped.iter().chain(&self.reserved).chain(&self.files)
    }

    pub(super) fn holds_file(&self, range: &Range<usize>) -> bool {
        self.files.iter().any(|file| file.start < range.end && range.start < file.end)
    }

    pub(super) fn is_watched(&self, address: usize) -> bool {
        self.watched.iter().any(|range| range.contains(&address))
    }

    pub(super) fn set_watched(&mut self, range: Range<usize>, is_watched: bool) {
        cut(&mut self.watched, &range);
        cut(&mut self.opened, &range);
        Heap::SIMULATOR.during(|| self.watched.extend(is_watched.then_some(range)));
    }

    /// Notes a store into a watched page. Returns a stretch that must be made read-only again, if there are too many.
    pub(super) fn note_store(&mut self, mut page: Range<usize>) -> Option<Range<usize>> {
        Heap::SIMULATOR.during(|| {
            self.stored_pages.push(page.start);
            let (start, end) = (page.start, page.end);
            for neighbour in self.opened.extract_if(.., |other| other.end == start || other.start == end) {
                page = page.start.min(neighbour.start)..page.end.max(neighbour.end);
            }
            self.opened.push(page);
            (self.opened.len() > OPENED_MAX).then(|| self.opened.remove(0))
        })
    }

    /// Returns a stretch that must be made read-only again before the turn ends, if there are too many.
    pub(super) fn take_surplus(&mut self) -> Option<Range<usize>> {
        (self.opened.len() > OPENED_BETWEEN_TURNS_MAX).then(|| self.opened.remove(0))
    }

    pub(super) fn insert_file(&mut self, range: Range<usize>) {
        self.remove(&range);
        Heap::SIMULATOR.during(|| self.files.push(range));
    }

    pub(super) fn insert(&mut self, range: Range<usize>, is_accessible: bool) {
        self.remove(&range);
        if !is_accessible {
            return Heap::SIMULATOR.during(|| self.reserved.push(range));
        }
        heap::charge(range.len());
        let place = self.mapped.partition_point(|other| other.start < range.start);
        Heap::SIMULATOR.during(|| self.mapped.insert(place, range));
    }

    pub(super) fn remove(&mut self, hole: &Range<usize>) {
        let before = self.bytes();
        for list in
            [&mut self.mapped, &mut self.reserved, &mut self.files, &mut self.watched, &mut self.opened]
        {
            cut(list, hole);
        }
        heap::refund(before - self.bytes());
    }
}

fn cut(list: &mut Vec<Range<usize>>, hole: &Range<usize>) {
    if !hole.is_empty() {
        Heap::SIMULATOR
            .during(|| *list = list.iter().flat_map(|range| without(range.clone(), hole)).collect());
    }
}
