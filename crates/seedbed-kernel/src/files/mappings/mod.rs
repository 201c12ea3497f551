//! Mapped files.
//!
//! A mapped file has a *cache*: memory in the node's process that holds the mapped parts of the file, as Linux's page
//! cache does. Each mapping is a second address for pages of the cache, so all mappings of a file agree at every moment.
//! A write to the file is copied into its cache. Stores into the cache are found by comparing it with the file, before
//! anything could depend on them: a read, a sync, a send, an event, or the end of the turn.
//!
//! The host sends a call here only if it concerns a file. It handles anonymous memory itself.

mod calls;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use libc::{PROT_NONE, PROT_WRITE};
use seedbed_sim::disk::{Files as Disk, Inode, InodeId, PAGE};
use syscalls::Errno;

use crate::calls::{Host, Outcome, refuse};
use crate::descriptors::ObjectId;
use crate::{Kernel, Memory, Role};

pub(super) use calls::{advise, map, protect, remap, sync, unmap};

/// A change to a node's address space, which only its host can make.
#[derive(Clone, Copy, Debug)]
pub enum MemoryChange {
    /// Maps writable zeros for a mapping of a file, at this address if one is given, and returns the address.
    Place {
        /// Where the node wants it.
        at: Option<u64>,
        /// Its length, in whole pages.
        length: u64,
    },
    /// Maps this many writable zeros that can be aliased, where the node does not see them, and returns the address.
    Cache(u64),
    /// Makes placed pages a second address for pages of a cache.
    Alias {
        /// The address in the cache.
        from: u64,
        /// The placed address.
        to: u64,
        /// How many bytes.
        length: u64,
    },
    /// Does what `mprotect` does with this address, length and access.
    Protect(u64, u64, i32),
    /// Has the host note the next store into each of these writable pages, for [`Memory::take_stored_page`].
    Watch(u64, u64),
    /// Does what `munmap` does with this address and length.
    Unmap(u64, u64),
}

#[derive(Clone)]
struct Mapping {
    addresses: Range<u64>,
    /// The open file, which it keeps open.
    file: ObjectId,
    inode: InodeId,
    /// Where in the file it starts.
    offset: u64,
    sharing: Sharing,
    access: i32,
}

#[derive(Clone, Copy, PartialEq)]
enum Sharing {
    /// It aliases the cache. It may be made writable only if the file was open for writing.
    Shared { may_write: bool },
    /// It is private, but aliases the cache because it cannot be written.
    PrivateView,
    /// It is private and writable, so it holds a copy of the file as that was.
    Copy,
}

struct Cache {
    /// Ranges of the file that do not overlap, in order, each with its address.
    chunks: Vec<(Range<u64>, u64)>,
    /// Whether it has had a writable mapping.
    may_have_stores: bool,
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
    fn new(inode: &Inode) -> Self {
        Self { chunks: Vec::new(), may_have_stores: false, end: end_of(inode), installs: inode.installs }
    }

    /// The cached parts of a range of the file, each with its address.
    fn parts(&self, range: Range<u64>) -> impl Iterator<Item = (Range<u64>, u64)> {
        self.chunks.iter().filter_map(move |(chunk, at)| {
            let part = range.start.max(chunk.start)..range.end.min(chunk.end);
            (!part.is_empty()).then(|| (part.clone(), at + (part.start - chunk.start)))
        })
    }

    /// Adds chunks until the whole range is cached.
    fn cover(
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
fn fill(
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
pub(super) struct Mappings {
    list: Vec<Mapping>,
    caches: BTreeMap<InodeId, Cache>,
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
    fn protect(&self, memory: &mut dyn Memory, addresses: Range<u64>) -> Result<(), Errno> {
        self.within(addresses).try_for_each(|it| {
            let end = self.caches[&it.inode].end;
            it.protect(memory, 0..end, it.access).and(it.protect(memory, end..u64::MAX, PROT_NONE))
        })
    }

    /// Fills the caches of the files that the scenario has replaced since the node's last turn.
    fn refill(&mut self, disk: &Disk<'_>, memory: &mut dyn Memory) -> Result<(), Errno> {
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
    fn within(&self, addresses: Range<u64>) -> impl Iterator<Item = &Mapping> {
        self.list.iter().filter(move |mapping| mapping.overlaps(&addresses))
    }
}

impl Mapping {
    fn overlaps(&self, addresses: &Range<u64>) -> bool {
        self.addresses.start < addresses.end && addresses.start < self.addresses.end
    }

    fn offset_of(&self, address: u64) -> u64 {
        self.offset + (address - self.addresses.start)
    }

    /// Writes to the file what it already has for the page at this address.
    fn rewrite(&self, disk: &mut Disk<'_>, page: u64) {
        let start = self.offset_of(page);
        let bytes = disk[self.inode].pages().map(|pages| pages.read(start..start + PAGE));
        disk.store(self.inode, start, &bytes.unwrap_or_default());
    }

    /// Whether stores with this access reach the file.
    fn writes_through(&self, access: i32) -> bool {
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
    fn part(&self, addresses: Range<u64>) -> Self {
        Self { offset: self.offset + (addresses.start - self.addresses.start), addresses, ..*self }
    }
}

impl Kernel {
    /// Turns the node's stores into mapped files into writes. The host calls this before the node's events and sends, and
    /// at the end of its turn, so that a crash keeps or loses stores as it does writes.
    #[inline]
    pub fn collect_stores(&mut self, memory: &mut dyn Memory, host: &mut dyn Host) {
        if !self.files.mappings.caches.is_empty() {
            self.collect_from_caches(memory, host);
        }
    }

    fn collect_from_caches(&mut self, memory: &mut dyn Memory, host: &mut dyn Host) {
        if let Ok(mut disk) = self.disk(host, b"") {
            let mappings = &mut self.files.mappings;
            let collected =
                mappings.refill(&disk, memory).and_then(|()| mappings.collect_all(&mut disk, memory));
            collected.expect("a cache can always be read and written");
        }
    }

    /// Whether the disk has space for a store at this address. Linux raises `SIGBUS` otherwise.
    pub fn store_fits(&mut self, address: u64, host: &mut dyn Host) -> bool {
        let Ok(disk) = self.disk(host, b"") else { return true };
        let mut mappings = self.files.mappings.within(address..address + 1);
        mappings.all(|it| disk.has_space_at(it.inode, it.offset_of(address)))
    }

    /// Maps a file as `mapping` says, whose addresses have been placed.
    fn add_mapping(&mut self, disk: &Disk<'_>, memory: &mut dyn Memory, mapping: Mapping) -> Outcome {
        let Mapping { addresses: Range { start, end }, file, inode, offset, sharing, access } = mapping;
        let range = offset..offset + (end - start);
        let cache = self.files.mappings.caches.entry(inode).or_insert_with(|| Cache::new(&disk[inode]));
        if sharing == Sharing::Copy {
            fill(disk, memory, inode, range, start)?;
        } else {
            cache.cover(disk, memory, inode, range.clone())?;
            for (part, from) in cache.parts(range) {
                let (to, length) = (start + (part.start - offset), part.end - part.start);
                memory.change(MemoryChange::Alias { from, to, length })?;
            }
        }
        self.descriptors.retain(file, 1);
        self.files.mappings.list.push(mapping);
        self.note_access(start..end, access)?;
        self.files.mappings.protect(memory, start..end)?;
        Ok(start)
    }

    /// Divides the mappings that reach past either end of these addresses.
    fn split_mappings(&mut self, addresses: &Range<u64>) {
        for cut in [addresses.start, addresses.end] {
            let list = &mut self.files.mappings.list;
            if let Some(mapping) =
                list.iter_mut().find(|it| it.addresses.start < cut && cut < it.addresses.end)
            {
                let rest = mapping.part(cut..mapping.addresses.end);
                mapping.addresses.end = cut;
                self.descriptors.retain(rest.file, 1);
                list.push(rest);
            }
        }
    }

    /// Records the access that the mappings at these addresses are given.
    fn note_access(&mut self, addresses: Range<u64>, access: i32) -> Outcome<()> {
        self.split_mappings(&addresses);
        let Mappings { list, caches, .. } = &mut self.files.mappings;
        for mapping in list.iter_mut().filter(|mapping| mapping.overlaps(&addresses)) {
            match mapping.sharing {
                _ if access & PROT_WRITE == 0 => {}
                Sharing::Copy => {}
                Sharing::Shared { may_write: false } => return Err(Errno::EACCES.into()),
                Sharing::Shared { .. } if self.setup.role == Role::Handlers => {
                    return Err(refuse(
                        "mapped a file for writing in a handler",
                        "Write to the file instead",
                    ));
                }
                Sharing::Shared { .. } => {
                    _ = caches.entry(mapping.inode).and_modify(|cache| cache.may_have_stores = true)
                }
                Sharing::PrivateView => {
                    return Err(refuse(
                        "made a private mapping of a file writable",
                        "Map it as writable from the start",
                    ));
                }
            }
            mapping.access = access;
        }
        Ok(())
    }

    /// Forgets the mappings at these addresses, and frees the cache of a file that has none left.
    fn remove_mappings(
        &mut self,
        disk: &mut Disk<'_>,
        memory: &mut dyn Memory,
        hole: Range<u64>,
    ) -> Result<(), Errno> {
        self.files.mappings.collect_unchanged(disk, memory);
        self.split_mappings(&hole);
        let removed: Vec<_> =
            self.files.mappings.list.extract_if(.., |mapping| mapping.overlaps(&hole)).collect();
        for Mapping { file, inode, .. } in removed {
            let mappings = &mut self.files.mappings;
            if !mappings.list.iter().any(|mapping| mapping.inode == inode) {
                mappings.collect(disk, memory, inode, 0..u64::MAX)?;
                for (chunk, at) in mappings.caches.remove(&inode).into_iter().flat_map(|cache| cache.chunks) {
                    memory.change(MemoryChange::Unmap(at, chunk.end - chunk.start))?;
                }
            }
            self.release(file);
        }
        Ok(())
    }
}
