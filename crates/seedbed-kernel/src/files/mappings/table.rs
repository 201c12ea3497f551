//! The mappings, and the pages that they share.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use libc::{PROT_NONE, PROT_WRITE};
use seedbed_machine::disk::{Files as Disk, Inode, InodeId, PAGE};
use syscalls::Errno;

use crate::memory::{Memory, MemoryChange};
use crate::state::object_id::ObjectId;

#[derive(Clone)]
pub(super) struct Mapping {
    pub(super) addresses: Range<u64>,
    /// The open file, which it keeps open.
    pub(super) file: ObjectId,
    pub(super) inode: InodeId,
    /// Where in the file it starts.
    pub(super) offset: u64,
    pub(super) sharing: Sharing,
    pub(super) access: i32,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Sharing {
    /// It aliases the cache. It may be made writable only if the file was open for writing.
    Shared { may_write: bool },
    /// It is private, but aliases the cache because it cannot be written.
    PrivateView,
    /// It is private and writable, so it holds a copy of the file as that was.
    Copy,
}

pub(super) struct Cache {
    /// Ranges of the file that do not overlap, in order, each with its address.
    pub(super) chunks: Vec<(Range<u64>, u64)>,
    /// Whether it has had a writable mapping.
    pub(super) may_have_stores: bool,
    /// Where the file's last page ends. No mapping can be touched from there on.
    end: u64,
    /// The file's [`installs`](Inode::installs) when it was last filled.
    installs: u32,
}

/// Where the last page of a file ends.
fn end_of(inode: &Inode) -> u64 {
    inode.pages().map_or(0, |pages| pages.length().next_multiple_of(PAGE))
}

impl Cache {
    pub(super) fn new(inode: &Inode) -> Self {
        Self { chunks: Vec::new(), may_have_stores: false, end: end_of(inode), installs: inode.installs }
    }

    /// The cached parts of a range of the file, each with its address.
    pub(super) fn parts(&self, range: Range<u64>) -> impl Iterator<Item = (Range<u64>, u64)> {
        self.chunks.iter().filter_map(move |(chunk, at)| {
            let part = range.start.max(chunk.start)..range.end.min(chunk.end);
            (!part.is_empty()).then(|| (part.clone(), at + (part.start - chunk.start)))
        })
    }

    /// Adds chunks until the whole range is cached.
    pub(super) fn cover(
        &mut self,
        disk: &Disk<'_>,
        memory: &mut dyn Memory,
        inode: InodeId,
        range: Range<u64>,
    ) -> Result<(), Errno> {
        let cached: Vec<_> = self.parts(range.clone()).map(|(part, _)| part).collect();
        let starts = [range.start].into_iter().chain(cached.iter().map(|part| part.end));
        let ends = cached.iter().map(|part| part.start).chain([range.end]);
        for gap in starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty()) {
            let at = memory.change(MemoryChange::Cache(gap.end - gap.start))?;
            fill(disk, memory, inode, gap.clone(), at)?;
            self.chunks.push((gap, at));
        }
        self.chunks.sort_by_key(|(chunk, _)| chunk.start);
        Ok(())
    }
}

/// Copies a range of a file into zeros at `at`.
pub(super) fn fill(
    disk: &Disk<'_>,
    memory: &mut dyn Memory,
    inode: InodeId,
    range: Range<u64>,
    at: u64,
) -> Result<(), Errno> {
    let mut parts = disk[inode].pages().into_iter().flat_map(|pages| pages.written_parts(range.clone()));
    parts.try_for_each(|(offset, bytes)| memory.write(at + (offset - range.start), bytes))
}

#[derive(Default)]
pub(crate) struct Mappings {
    pub(super) list: Vec<Mapping>,
    pub(super) caches: BTreeMap<InodeId, Cache>,
}

impl Mappings {
    /// Turns the stores into a range of the file into writes. Stores past the end of the file are lost, as on Linux.
    pub fn collect(
        &self,
        disk: &mut Disk<'_>,
        memory: &dyn Memory,
        inode: InodeId,
        range: Range<u64>,
    ) -> Result<(), Errno> {
        let Some(cache) = self.caches.get(&inode).filter(|cache| cache.may_have_stores) else {
            return Ok(());
        };
        let length = disk[inode].pages().map_or(0, |pages| pages.length());
        for (part, at) in cache.parts(range.start..range.end.min(length)) {
            for start in part.clone().step_by(PAGE as usize) {
                let old = disk[inode]
                    .pages()
                    .map(|pages| pages.read(start..part.end.min(start + PAGE)))
                    .unwrap_or_default();
                let new: Vec<u8> = memory.array(at + (start - part.start), old.len() as u64)?;
                if old != new {
                    let pairs = || old.iter().zip(&new);
                    let first = pairs().take_while(|(old, new)| old == new).count();
                    let end = new.len() - pairs().rev().take_while(|(old, new)| old == new).count();
                    disk.store(inode, start + first as u64, &new[first..end]);
                }
            }
        }
        Ok(())
    }

    /// [`collect`](Self::collect) for the whole of every file.
    pub fn collect_all(&self, disk: &mut Disk<'_>, memory: &mut dyn Memory) -> Result<(), Errno> {
        self.collect_unchanged(disk, memory);
        self.caches.keys().try_for_each(|&inode| self.collect(disk, memory, inode, 0..u64::MAX))
    }

    /// Turns the stores that no comparison would find into writes. Zeros give a hole its space. And after a failed sync a
    /// page's bytes are visible and will never be durable, so a store counts even if it changes nothing.
    pub fn collect_unchanged(&self, disk: &mut Disk<'_>, memory: &mut dyn Memory) {
        // The host may watch a page again, and so name it many times.
        for page in BTreeSet::from_iter(std::iter::from_fn(|| memory.take_stored_page())) {
            let is_zero =
                || memory.array(page, PAGE).is_ok_and(|bytes: Vec<u8>| bytes.iter().all(|&byte| byte == 0));
            for mapping in self.within(page..page + PAGE) {
                if disk.has_unwritten_bytes()
                    || disk.is_hole(mapping.inode, mapping.offset_of(page)) && is_zero()
                {
                    mapping.rewrite(disk, page);
                }
            }
        }
    }

    /// Watches every writable page again, because a sync has failed.
    pub fn watch(&self, memory: &mut dyn Memory) -> Result<(), Errno> {
        self.protect(memory, 0..u64::MAX)
    }

    /// Watches the pages of this range of a file again, because they have lost their space.
    pub fn watch_again(
        &self,
        memory: &mut dyn Memory,
        inode: InodeId,
        range: Range<u64>,
    ) -> Result<(), Errno> {
        let mut mappings = self.list.iter().filter(|mapping| mapping.inode == inode);
        mappings.try_for_each(|it| {
            it.protect(memory, range.start..range.end.min(self.caches[&inode].end), it.access)
        })
    }

    /// Copies bytes that have been written to the file into its cache.
    pub fn show(
        &self,
        memory: &mut dyn Memory,
        inode: InodeId,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), Errno> {
        let parts = self.caches.get(&inode).map(|cache| cache.parts(offset..offset + bytes.len() as u64));
        parts.into_iter().flatten().try_for_each(|(part, at)| {
            memory.write(at, &bytes[(part.start - offset) as usize..(part.end - offset) as usize])
        })
    }

    /// Zeroes in the cache what the file is about to lose from `length` on.
    pub fn clear_from(
        &self,
        disk: &mut Disk<'_>,
        memory: &mut dyn Memory,
        inode: InodeId,
        length: u64,
    ) -> Result<(), Errno> {
        self.collect(disk, memory, inode, length..u64::MAX)?;
        let mut parts =
            disk[inode].pages().into_iter().flat_map(|pages| pages.written_parts(length..u64::MAX));
        parts.try_for_each(|(offset, bytes)| {
            self.show(memory, inode, offset, &[0; PAGE as usize][..bytes.len()])
        })
    }

    /// Lets the file's mappings be touched as far as its pages now reach, and no further. Linux would raise `SIGBUS`.
    pub fn follow_length(
        &mut self,
        disk: &Disk<'_>,
        memory: &mut dyn Memory,
        inode: InodeId,
    ) -> Result<(), Errno> {
        let Some(cache) = self.caches.get_mut(&inode) else { return Ok(()) };
        let (old, new) = (std::mem::replace(&mut cache.end, end_of(&disk[inode])), cache.end);
        let mut mappings = self.list.iter().filter(|mapping| mapping.inode == inode);
        mappings.try_for_each(|it| {
            it.protect(memory, old..new, it.access).and(it.protect(memory, new..old, PROT_NONE))
        })
    }

    /// Gives the mappings at these addresses their access, as far as their files reach.
    pub(super) fn protect(&self, memory: &mut dyn Memory, addresses: Range<u64>) -> Result<(), Errno> {
        self.within(addresses).try_for_each(|it| {
            let end = self.caches[&it.inode].end;
            it.protect(memory, 0..end, it.access).and(it.protect(memory, end..u64::MAX, PROT_NONE))
        })
    }

    /// Fills the caches of the files that the scenario has replaced since the node's last turn.
    pub(super) fn refill(&mut self, disk: &Disk<'_>, memory: &mut dyn Memory) -> Result<(), Errno> {
        let is_stale =
            |(&inode, cache): (&InodeId, &Cache)| (cache.installs != disk[inode].installs).then_some(inode);
        for inode in Vec::from_iter(self.caches.iter().filter_map(is_stale)) {
            let old_pages = (0..self.caches[&inode].end).step_by(PAGE as usize);
            old_pages
                .into_iter()
                .try_for_each(|offset| self.show(memory, inode, offset, &[0; PAGE as usize]))?;
            self.caches[&inode]
                .chunks
                .iter()
                .try_for_each(|(part, at)| fill(disk, memory, inode, part.clone(), *at))?;
            self.caches.entry(inode).and_modify(|cache| cache.installs = disk[inode].installs);
            self.follow_length(disk, memory, inode)?;
        }
        Ok(())
    }

    /// The mappings that have any of these addresses.
    pub(super) fn within(&self, addresses: Range<u64>) -> impl Iterator<Item = &Mapping> {
        self.list.iter().filter(move |mapping| mapping.overlaps(&addresses))
    }
}

impl Mapping {
    pub(super) fn overlaps(&self, addresses: &Range<u64>) -> bool {
        self.addresses.start < addresses.end && addresses.start < self.addresses.end
    }

    pub(super) fn offset_of(&self, address: u64) -> u64 {
        self.offset + (address - self.addresses.start)
    }

    /// Writes to the file what it already has for the page at this address.
    pub(super) fn rewrite(&self, disk: &mut Disk<'_>, page: u64) {
        let start = self.offset_of(page);
        let bytes = disk[self.inode].pages().map(|pages| pages.read(start..start + PAGE));
        disk.store(self.inode, start, &bytes.unwrap_or_default());
    }

    /// Whether stores with this access reach the file.
    pub(super) fn writes_through(&self, access: i32) -> bool {
        matches!(self.sharing, Sharing::Shared { .. }) && access & PROT_WRITE != 0
    }

    /// Sets the access to the pages that map this range of the file, if any do. The first store into each is watched for.
    fn protect(&self, memory: &mut dyn Memory, range: Range<u64>, access: i32) -> Result<(), Errno> {
        let own_end = self.offset + (self.addresses.end - self.addresses.start);
        let Range { start, end } = range.start.max(self.offset)..range.end.min(own_end);
        if start < end {
            let (at, length) = (self.addresses.start + (start - self.offset), end - start);
            memory.change(match self.writes_through(access) {
                true => MemoryChange::Watch(at, length),
                false => MemoryChange::Protect(at, length, access),
            })?;
        }
        Ok(())
    }

    /// The part of the mapping that has these addresses.
    pub(super) fn part(&self, addresses: Range<u64>) -> Self {
        Self { offset: self.offset + (addresses.start - self.addresses.start), addresses, ..*self }
    }
}
