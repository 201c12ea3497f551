//! Keeping mapped pages and their files alike.

use std::ops::Range;

use libc::PROT_WRITE;
use seedbed_machine::disk::Files as Disk;
use syscalls::Errno;

use super::table::{Cache, Mapping, Mappings, Sharing, fill};
use crate::calls::{Host, Outcome, refuse};
use crate::memory::MemoryChange;
use crate::{Kernel, Memory, Role};

impl Kernel {
    /// Turns the node's stores into mapped files into writes. The host calls this before the node's events and sends, and
    /// at the end of its turn, so that a crash keeps or loses stores as it does writes.
    #[inline]
    pub fn collect_stores(&mut self, memory: &mut dyn Memory, host: &mut dyn Host) {
        if self.has_mapped_files() {
            self.collect_from_caches(memory, host);
        }
    }

    /// Whether there can be any such stores.
    pub fn has_mapped_files(&self) -> bool {
        !self.files.mappings.caches.is_empty()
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
    pub(super) fn add_mapping(
        &mut self,
        disk: &Disk<'_>,
        memory: &mut dyn Memory,
        mapping: Mapping,
    ) -> Outcome {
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
    pub(super) fn note_access(&mut self, addresses: Range<u64>, access: i32) -> Outcome<()> {
        self.split_mappings(&addresses);
        let Mappings { list, caches, .. } = &mut self.files.mappings;
        for mapping in list.iter_mut().filter(|mapping| mapping.overlaps(&addresses)) {
            match mapping.sharing {
                _ if access & PROT_WRITE == 0 => {}
                Sharing::Copy => {}
                Sharing::Shared { may_write: false } => return Err(Errno::EACCES.into()),
                Sharing::Shared { .. } if self.setup.role == Role::Handlers && !self.is_early => {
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
    pub(super) fn remove_mappings(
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
