//! Mapped files.
//!
//! A mapped file has a *cache*: memory in the node's process that holds the mapped parts of the file, as Linux's page
//! cache does. Each mapping is a second address for pages of the cache, so all mappings of a file agree at every moment.
//! A write to the file is copied into its cache. Stores into the cache are found by comparing it with the file, before
//! anything could depend on them: a read, a sync, a send, an event, or the end of the turn.
//!
//! The host sends a call here only if it concerns a file. It handles anonymous memory itself.

use std::collections::BTreeMap;
use std::ops::Range;

use libc::{MAP_FIXED, MAP_FIXED_NOREPLACE, MAP_PRIVATE, PROT_WRITE};
use seedbed_sim::disk::{Files as Disk, InodeId, PAGE, SyncScope};
use syscalls::Errno;

use crate::calls::{Call, Host, Outcome, refuse};
use crate::{Kernel, Memory, Role};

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
    /// Does what `munmap` does with this address and length.
    Unmap(u64, u64),
}

#[derive(Clone)]
struct Mapping {
    addresses: Range<u64>,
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

#[derive(Default)]
struct Cache {
    /// Ranges of the file that do not overlap, in order, each with its address.
    chunks: Vec<(Range<u64>, u64)>,
    /// Whether it has had a writable mapping.
    may_have_stores: bool,
}

impl Cache {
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
    pub fn collect_all(&self, disk: &mut Disk<'_>, memory: &dyn Memory) -> Result<(), Errno> {
        self.caches.keys().try_for_each(|&inode| self.collect(disk, memory, inode, 0..u64::MAX))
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

    /// The mappings that have any of these addresses.
    fn within(&self, addresses: Range<u64>) -> impl Iterator<Item = &Mapping> {
        self.list.iter().filter(move |mapping| mapping.overlaps(&addresses))
    }
}

impl Mapping {
    fn overlaps(&self, addresses: &Range<u64>) -> bool {
        self.addresses.start < addresses.end && addresses.start < self.addresses.end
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
    pub fn collect_stores(&mut self, memory: &dyn Memory, host: &mut dyn Host) {
        if !self.files.mappings.caches.is_empty() {
            self.collect_from_caches(memory, host);
        }
    }

    fn collect_from_caches(&mut self, memory: &dyn Memory, host: &mut dyn Host) {
        if self.files.mappings.caches.values().any(|cache| cache.may_have_stores)
            && let Ok(mut disk) = self.disk(host, b"")
        {
            self.files.mappings.collect_all(&mut disk, memory).expect("a cache is always readable");
        }
    }

    /// Maps a file as `mapping` says, whose addresses have been placed.
    fn add_mapping(&mut self, disk: &Disk<'_>, memory: &mut dyn Memory, mapping: Mapping) -> Outcome {
        let Mapping { addresses: Range { start, end }, inode, offset, sharing, access } = mapping;
        let (range, cache) =
            (offset..offset + (end - start), self.files.mappings.caches.entry(inode).or_default());
        if sharing == Sharing::Copy {
            fill(disk, memory, inode, range, start)?;
        } else {
            cache.cover(disk, memory, inode, range.clone())?;
            for (part, from) in cache.parts(range) {
                let (to, length) = (start + (part.start - offset), part.end - part.start);
                memory.change(MemoryChange::Alias { from, to, length })?;
            }
        }
        memory.change(MemoryChange::Protect(start, end - start, access))?;
        self.files.hold(inode);
        self.files.mappings.list.push(mapping);
        self.note_access(start..end, access)?;
        Ok(start)
    }

    /// Records the access that the mappings at these addresses are given.
    fn note_access(&mut self, addresses: Range<u64>, access: i32) -> Outcome<()> {
        let Mappings { list, caches } = &mut self.files.mappings;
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
                Sharing::Shared { .. } => caches.entry(mapping.inode).or_default().may_have_stores = true,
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
        let removed: Vec<_> =
            self.files.mappings.list.extract_if(.., |mapping| mapping.overlaps(&hole)).collect();
        for mapping in &removed {
            let rests = [mapping.addresses.start..hole.start, hole.end..mapping.addresses.end];
            for rest in rests.into_iter().filter(|rest| !rest.is_empty()) {
                self.files.hold(mapping.inode);
                self.files.mappings.list.push(mapping.part(rest));
            }
        }
        for Mapping { inode, .. } in removed {
            let mappings = &mut self.files.mappings;
            if !mappings.list.iter().any(|mapping| mapping.inode == inode) {
                mappings.collect(disk, memory, inode, 0..u64::MAX)?;
                for (chunk, at) in mappings.caches.remove(&inode).unwrap_or_default().chunks {
                    memory.change(MemoryChange::Unmap(at, chunk.end - chunk.start))?;
                }
            }
            self.files.let_go(inode);
        }
        Ok(())
    }
}

/// The whole pages that an address and a length name.
fn pages(start: u64, length: u64) -> Result<Range<u64>, Errno> {
    let end = start.checked_add(length).and_then(|end| end.checked_next_multiple_of(PAGE));
    end.filter(|_| start.is_multiple_of(PAGE) && length > 0).map(|end| start..end).ok_or(Errno::EINVAL)
}

/// `mmap`.
pub(super) fn map(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let ([wanted, length, _, _, descriptor, offset], [_, _, access, flags, ..]) =
        (call.arguments, call.integers());
    let (id, inode) = kernel.open_file(descriptor, Errno::ENODEV)?;
    let length = pages(offset, length)?.end - offset;
    let (may_read, may_write) = (kernel.descriptors[id].can_read(), kernel.descriptors[id].can_write());
    let sharing = match (flags & libc::MAP_TYPE, access & PROT_WRITE != 0) {
        _ if !may_read => return Err(Errno::EACCES.into()),
        (MAP_PRIVATE, true) => Sharing::Copy,
        (MAP_PRIVATE, false) => Sharing::PrivateView,
        (libc::MAP_SHARED | libc::MAP_SHARED_VALIDATE, true) if !may_write => {
            return Err(Errno::EACCES.into());
        }
        (libc::MAP_SHARED | libc::MAP_SHARED_VALIDATE, _) => Sharing::Shared { may_write },
        _ => return Err(Errno::EINVAL.into()),
    };
    let mut disk = kernel.disk(call.host, b"")?;
    disk[inode].pages().ok_or(Errno::ENODEV)?;
    kernel.files.mappings.collect(&mut disk, call.memory, inode, offset..offset + length)?;
    if flags & MAP_FIXED_NOREPLACE != 0 {
        return Err(refuse("mapped a file with `MAP_FIXED_NOREPLACE`", ""));
    }
    if flags & MAP_FIXED != 0 {
        kernel.remove_mappings(&mut disk, call.memory, pages(wanted, length)?)?;
    }
    let start =
        call.memory.change(MemoryChange::Place { at: (flags & MAP_FIXED != 0).then_some(wanted), length })?;
    kernel.add_mapping(
        &disk,
        call.memory,
        Mapping { addresses: start..start + length, inode, offset, sharing, access },
    )
}

/// `munmap`.
pub(super) fn unmap(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let hole = pages(call.arguments[0], call.arguments[1])?;
    let mut disk = kernel.disk(call.host, b"")?;
    kernel.remove_mappings(&mut disk, call.memory, hole.clone())?;
    Ok(call.memory.change(MemoryChange::Unmap(hole.start, hole.end - hole.start))?)
}

/// `mremap`. A mapping that grows always moves.
pub(super) fn remap(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [start, old_length, new_length, flags, ..] = call.arguments;
    let (old, new) = (pages(start, old_length)?, pages(start, new_length)?);
    let whole = kernel
        .files
        .mappings
        .within(old.clone())
        .find(|it| it.addresses.start <= start && old.end <= it.addresses.end);
    let mapping = whole.ok_or(Errno::EFAULT)?.part(old.clone());
    let mut disk = kernel.disk(call.host, b"")?;
    let (result, hole) = match flags as i32 {
        0 | libc::MREMAP_MAYMOVE if new.end <= old.end => (start, new.end..old.end),
        0 => return Err(Errno::ENOMEM.into()),
        libc::MREMAP_MAYMOVE if mapping.sharing != Sharing::Copy => {
            let length = new.end - start;
            let moved = call.memory.change(MemoryChange::Place { at: None, length })?;
            (
                kernel.add_mapping(
                    &disk,
                    call.memory,
                    Mapping { addresses: moved..moved + length, ..mapping },
                )?,
                old,
            )
        }
        _ => return Err(refuse("moved a mapping of a file in a way that is not simulated", "")),
    };
    if !hole.is_empty() {
        kernel.remove_mappings(&mut disk, call.memory, hole.clone())?;
        call.memory.change(MemoryChange::Unmap(hole.start, hole.end - hole.start))?;
    }
    Ok(result)
}

/// `mprotect`.
pub(super) fn protect(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let ([start, length, ..], access) = (call.arguments, call.integers()[2]);
    kernel.note_access(pages(start, length)?, access)?;
    Ok(call.memory.change(MemoryChange::Protect(start, length, access))?)
}

/// `msync`.
pub(super) fn sync(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    if let Some(outcome) = kernel.resume_sync() {
        return outcome;
    }
    let addresses = pages(call.arguments[0], call.arguments[1].max(1))?;
    let is_shared = |mapping: &&Mapping| matches!(mapping.sharing, Sharing::Shared { .. });
    let scope = |mapping: &Mapping| {
        let offset = |address: u64| {
            mapping.offset
                + (address.clamp(mapping.addresses.start, mapping.addresses.end) - mapping.addresses.start)
        };
        SyncScope::Bytes { file: mapping.inode, start: offset(addresses.start), end: offset(addresses.end) }
    };
    let scopes: Vec<_> =
        kernel.files.mappings.within(addresses.clone()).filter(is_shared).map(scope).collect();
    if scopes.is_empty() || call.arguments[1] == 0 || call.integers()[2] & libc::MS_SYNC == 0 {
        return Ok(0);
    }
    let mut disk = kernel.disk(call.host, b"")?;
    kernel.files.mappings.collect_all(&mut disk, call.memory)?;
    kernel.start_file_sync(&mut disk, &scopes, 0)
}
