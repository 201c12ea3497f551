//! The contents of a regular file.

use rangemap::RangeSet;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

/// A disk allocates space in pages of this size, and a crash keeps or loses each page of a write separately.
pub const PAGE: u64 = 4096;

/// A file's bytes. Holes take no memory, and a clone shares its pages until one of them changes.
#[derive(Clone, Default)]
pub struct Pages {
    length: u64,
    /// The indexes of the pages whose space has been set aside, whether or not they have been written.
    reserved: RangeSet<u64>,
    /// By index. A page may be short, and the rest of it reads as zeros.
    written: BTreeMap<u64, Rc<Vec<u8>>>,
    /// All the bytes of an image's file, until it is first changed. No page has been written meanwhile.
    packed: Option<&'static [u8]>,
    /// How often it has been changed.
    changes: u64,
}

impl Pages {
    /// A file that holds these bytes.
    pub fn holding(bytes: &[u8]) -> Self {
        let mut pages = Self::default();
        split(0, bytes).for_each(|(offset, part)| pages.write(offset, part));
        pages
    }

    /// A file of an image, whose bytes stay where they are.
    pub(super) fn of_image(packed: &'static [u8]) -> Self {
        Self { length: packed.len() as u64, packed: Some(packed), ..Self::default() }
    }

    /// The bytes of an image's file, unless it has been changed.
    pub fn packed(&self) -> Option<&'static [u8]> {
        self.packed
    }

    /// Whether it has been changed since `earlier` was cloned from it.
    pub fn is_later_than(&self, earlier: &Self) -> bool {
        self.changes != earlier.changes
    }

    /// Whether the page at this offset is surely as in `earlier`, which was cloned from it.
    pub fn shares_page_with(&self, earlier: &Self, offset: u64) -> bool {
        let identity = |it: &Self| {
            (offset < it.length)
                .then(|| (it.packed.is_some(), it.written.get(&(offset / PAGE)).map(Rc::as_ptr)))
        };
        identity(self) == identity(earlier)
    }

    /// Counts a change, before which an image's file becomes an ordinary one.
    fn begin_change(&mut self) {
        if let Some(bytes) = self.packed() {
            *self = Self::holding(bytes);
        }
        self.changes += 1;
    }

    /// The file's length.
    pub fn length(&self) -> u64 {
        self.length
    }

    /// The bytes of the disk that the file takes up.
    pub fn space(&self) -> u64 {
        let reserved: u64 = self.reserved.iter().map(|pages| pages.end - pages.start).sum();
        let others = self.reserved.gaps(&(0..u64::MAX)).flat_map(|gap| self.written.range(gap)).count();
        (reserved + others as u64) * PAGE
            + (self.packed.unwrap_or_default().len() as u64).next_multiple_of(PAGE)
    }

    /// As much of `range` as lies within the file.
    pub fn read(&self, range: Range<u64>) -> Vec<u8> {
        let range = range.start.min(self.length)..range.end.min(self.length);
        let mut bytes = vec![0; (range.end - range.start) as usize];
        for (offset, part) in self.written_parts(range.clone()) {
            bytes[(offset - range.start) as usize..][..part.len()].copy_from_slice(part);
        }
        bytes
    }

    /// The parts of `range` that are not holes, each with its offset in the file.
    pub fn written_parts(&self, range: Range<u64>) -> impl Iterator<Item = (u64, &[u8])> {
        let packed =
            self.packed.and_then(|all| all.get(range.start as usize..all.len().min(range.end as usize)));
        let packed = split(range.start, packed.unwrap_or_default());
        let written = self.written.range(range.start / PAGE..range.end.div_ceil(PAGE));
        packed.chain(written.filter_map(move |(index, page)| {
            let base = index * PAGE;
            let (start, end) = (range.start.max(base), range.end.min(base + page.len() as u64));
            (start < end).then(|| (start, &page[(start - base) as usize..(end - base) as usize]))
        }))
    }

    /// Whether the byte at `offset` can be written without more space.
    pub(super) fn has_space_at(&self, offset: u64) -> bool {
        self.reserved.contains(&(offset / PAGE)) || self.written.contains_key(&(offset / PAGE))
    }

    /// Writes bytes that lie within one page.
    pub(super) fn write(&mut self, offset: u64, bytes: &[u8]) {
        self.begin_change();
        let page = Rc::make_mut(self.written.entry(offset / PAGE).or_default());
        let start = (offset % PAGE) as usize;
        page.resize(page.len().max(start + bytes.len()), 0);
        page[start..][..bytes.len()].copy_from_slice(bytes);
        self.grow_to(offset + bytes.len() as u64);
    }

    pub(super) fn grow_to(&mut self, length: u64) {
        self.begin_change();
        self.length = self.length.max(length);
    }

    pub(super) fn set_length(&mut self, length: u64) {
        self.begin_change();
        if length <= self.length {
            self.reserved.remove(length.div_ceil(PAGE)..u64::MAX);
            self.written.split_off(&length.div_ceil(PAGE));
            if let Some(last) = self.written.get_mut(&(length / PAGE)) {
                Rc::make_mut(last).truncate((length % PAGE) as usize);
            }
        }
        self.length = length;
    }

    /// Sets aside every page that has some of these bytes. The range must not be empty.
    pub(super) fn reserve(&mut self, bytes: Range<u64>) {
        self.begin_change();
        self.reserved.insert(bytes.start / PAGE..bytes.end.div_ceil(PAGE));
    }

    /// Gives up the space of these whole pages. One that is not all zeros keeps it, so no byte changes.
    pub(super) fn free(&mut self, bytes: Range<u64>) {
        self.begin_change();
        let pages = bytes.start / PAGE..bytes.end / PAGE;
        self.written.extract_if(pages.clone(), |_, page| page.iter().all(|&byte| byte == 0)).for_each(drop);
        self.reserved.remove(pages);
    }
}

/// Divides bytes that start at `offset` where they cross from one page to the next.
pub(super) fn split(offset: u64, bytes: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    let (first, rest) = bytes.split_at(bytes.len().min((PAGE - offset % PAGE) as usize));
    let rest = (offset + first.len() as u64..).step_by(PAGE as usize).zip(rest.chunks(PAGE as usize));
    std::iter::once((offset, first)).chain(rest).filter(|(_, part)| !part.is_empty())
}
