//! The program's memory.
//!
//! The simulator keeps the map and answers every call from it, so no address or error depends on the real kernel. The stub
//! is only told to make its own mappings agree.

mod locks;

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::ops::Range;

use bytemuck::{Pod, bytes_of, bytes_of_mut};
use libc::{MAP_ANONYMOUS, MAP_FIXED, MAP_FIXED_NOREPLACE, PROT_EXEC, PROT_NONE, PROT_READ, PROT_WRITE};
use rangemap::{RangeMap, RangeSet};
use seedbed_host::foreign::REQUEST_MAX;
use seedbed_kernel::{Errno, MappedFile, Memory, Sysno};
use seedbed_machine::disk::InodeId;

use crate::images::{self, Image};
use crate::mailbox::{IMAGES_DESCRIPTOR, RESERVED, SCRATCH_SIZE};
use crate::stub::{Call, SCRATCH, Stub};
use crate::transcript::Transcript;

pub(crate) const PAGE: u64 = 4096;
pub(crate) const READ_AND_WRITE: i32 = PROT_READ | PROT_WRITE;
/// What a program may map. The real kernel puts nothing of its own there.
const USABLE: Range<u64> = 0x1_0000..1 << 44;
const HEAP_START: u64 = 1 << 42;
/// Where a mapping goes that asks for no address.
const ARENA: Range<u64> = 1 << 43..USABLE.end;
const ARENA_32: Range<u64> = 1 << 30..RESERVED.start;

/// Why a call has no result.
pub(crate) enum Failed {
    With(Errno),
    /// It is not simulated, for this reason.
    Refused(&'static str),
}

impl From<Errno> for Failed {
    fn from(errno: Errno) -> Self {
        Self::With(errno)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Region {
    access: i32,
    backing: Backing,
}

impl Region {
    /// What the program can do there without a fault.
    fn allows(&self) -> i32 {
        if self.backing == Backing::PastTheEnd { PROT_NONE } else { self.access }
    }

    /// What it can do without a stop. The first store into a page that follows a file is trapped.
    fn untrapped(&self) -> i32 {
        match self.backing {
            Backing::Copy { is_detached: false } => real_access(self.access) as i32 & !PROT_WRITE,
            _ => self.allows(),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Backing {
    Zeros,
    /// That of the first thread.
    Stack,
    /// Anonymous memory that keeps its bytes whatever the advice.
    Shared,
    /// A copy of one of the node's own files. It follows the file until it is stored into.
    Copy {
        is_detached: bool,
    },
    /// The pages that lie beyond a file's end.
    PastTheEnd,
    /// A file of the image. Adding `distance` to an address gives that of its byte in the simulator.
    Image {
        distance: u64,
        is_shared: bool,
    },
}

pub(crate) struct AddressSpace {
    /// What the program can notice must reach it through the transcript.
    pub stub: Stub,
    pub transcript: Transcript,
    image: &'static str,
    regions: RefCell<RangeMap<u64, Region>>,
    /// The files that the program has mapped. Adding the number to an address gives its offset in the file.
    files: RefCell<RangeMap<u64, (InodeId, u64)>>,
    /// The mapped pages that are or have been writable. No other takes memory of its own.
    ever_writable: RefCell<RangeSet<u64>>,
    /// Nothing is ever swapped out, but a locked page cannot be discarded.
    locked: RefCell<RangeSet<u64>>,
    locks_new_pages: Cell<bool>,
    /// Whether the latest lock that was asked for waits until a page is touched.
    locks_on_fault: Cell<bool>,
    /// The pages that Linux would have given memory at a call. Here they get none until they are touched.
    populated: RefCell<RangeSet<u64>>,
    /// How many such pages there have been since the memory was last measured.
    pub newly_populated: Cell<u64>,
    heap_end: Cell<u64>,
}

/// The whole pages that a call names.
fn pages(start: u64, length: u64) -> Result<Range<u64>, Errno> {
    let end = length.checked_next_multiple_of(PAGE).and_then(|length| start.checked_add(length));
    end.filter(|_| start.is_multiple_of(PAGE)).map(|end| start..end).ok_or(Errno::EINVAL)
}

fn common(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}

pub(crate) fn is_usable(range: &Range<u64>) -> bool {
    USABLE.start <= range.start
        && range.end <= USABLE.end
        && (range.end <= RESERVED.start || RESERVED.end <= range.start)
}

/// Linux refuses to set aside more at once than the machine has.
fn check_request(length: u64) -> Result<(), Errno> {
    if length > REQUEST_MAX as u64 { Err(Errno::ENOMEM) } else { Ok(()) }
}

/// Only some processors can keep a page from being read that can be written or executed.
fn real_access(access: i32) -> u64 {
    (if access == PROT_NONE { access } else { access | PROT_READ }) as u64
}

/// The call that gives pages this access.
pub(crate) fn protection(pages: &Range<u64>, access: i32) -> Call {
    Call::new(Sysno::mprotect, [pages.start, pages.end - pages.start, real_access(access)])
}

impl AddressSpace {
    pub fn new(stub: Stub, image: &'static str) -> Self {
        Self {
            stub,
            transcript: Transcript::begin(),
            image,
            regions: RefCell::default(),
            files: RefCell::default(),
            ever_writable: RefCell::default(),
            locked: RefCell::default(),
            locks_new_pages: Cell::default(),
            locks_on_fault: Cell::default(),
            populated: RefCell::default(),
            newly_populated: Cell::default(),
            heap_end: HEAP_START.into(),
        }
    }

    /// Has the process make a real call before the program goes on.
    pub fn order<const N: usize>(&self, number: Sysno, arguments: [u64; N]) {
        self.transcript.make(&self.stub, Call::new(number, arguments));
    }

    /// Has the process store bytes, which must be writable, before the program goes on.
    pub fn store(&self, at: u64, bytes: &[u8]) {
        self.detach(at, bytes.len() as u64);
        self.transcript.store(&self.stub, at, bytes);
    }

    /// Notes a store into these bytes, and says whether any of their pages has followed a file until now.
    pub fn detach(&self, at: u64, length: u64) -> bool {
        let follows =
            |it: &Region| it.backing == Backing::Copy { is_detached: false } && it.access & PROT_WRITE != 0;
        let range = pages(at - at % PAGE, length + at % PAGE).ok();
        let range = range.filter(|range| {
            length > 0 && self.regions.borrow().overlapping(range).any(|(_, it)| follows(it))
        });
        for (part, region) in range.iter().flat_map(|range| self.parts(range)).filter(|(_, it)| follows(it)) {
            self.change(part, Region { backing: Backing::Copy { is_detached: true }, ..region });
        }
        range.is_some()
    }

    /// Whether a page of a file's mapping has been stored into. Stores into an image's pages are not trapped, so it may be unknown.
    pub fn is_detached(&self, at: u64) -> Option<bool> {
        match self.regions.borrow().get(&at)?.backing {
            Backing::Image { .. } if self.ever_writable.borrow().contains(&at) => None,
            backing => Some(backing == Backing::Copy { is_detached: true }),
        }
    }

    fn change(&self, part: Range<u64>, region: Region) {
        self.transcript.make(&self.stub, protection(&part, region.untrapped()));
        self.note(part, region);
    }

    /// The mapped parts of a range, each with its access in the real process.
    pub fn accesses(&self, range: &Range<u64>) -> impl Iterator<Item = (Range<u64>, i32)> {
        self.parts(range).into_iter().map(|(part, region)| (part, region.untrapped()))
    }

    /// The mapped parts of a range.
    fn parts(&self, range: &Range<u64>) -> Vec<(Range<u64>, Region)> {
        self.regions
            .borrow()
            .overlapping(range)
            .map(|(part, region)| (common(part, range), *region))
            .collect()
    }

    /// Whether all of a range is mapped, in regions that pass a test.
    fn is_all(&self, range: &Range<u64>, test: impl Fn(&Region) -> bool) -> bool {
        let (regions, mut reached) = (self.regions.borrow(), range.start);
        while reached < range.end {
            let Some((part, _)) = regions.get_key_value(&reached).filter(|(_, it)| test(it)) else {
                return false;
            };
            reached = part.end;
        }
        true
    }

    fn is_free(&self, range: &Range<u64>) -> bool {
        is_usable(range) && !self.regions.borrow().overlaps(range)
    }

    /// The first free pages with room for `length` bytes.
    pub fn find_room(&self, length: u64) -> Result<Range<u64>, Errno> {
        self.find_room_in(&ARENA, length)
    }

    fn find_room_in(&self, arena: &Range<u64>, length: u64) -> Result<Range<u64>, Errno> {
        let gap = self.regions.borrow().gaps(arena).find(|gap| gap.end - gap.start >= length);
        pages(gap.ok_or(Errno::ENOMEM)?.start, length)
    }

    fn map(&self, range: Range<u64>, region: Region) {
        let (flags, offset) = match region.backing {
            Backing::Image { distance, .. } => {
                (0, images::offset_in_build(range.start.wrapping_add(distance)))
            }
            _ => (MAP_ANONYMOUS, 0),
        };
        let flags = (flags | MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_NORESERVE) as u64;
        if !range.is_empty() {
            let (length, access) = (range.end - range.start, real_access(region.allows()));
            self.order(Sysno::mmap, [range.start, length, access, flags, IMAGES_DESCRIPTOR, offset]);
            self.forget(range.clone());
            self.note(range.clone(), region);
            self.set_locked(range, self.locks_new_pages.get());
        }
    }

    fn note(&self, range: Range<u64>, region: Region) {
        if region.allows() & PROT_WRITE != 0 {
            self.ever_writable.borrow_mut().insert(range.clone());
        }
        self.regions.borrow_mut().insert(range, region);
    }

    fn forget(&self, range: Range<u64>) {
        self.files.borrow_mut().remove(range.clone());
        self.set_locked(range.clone(), false);
        self.ever_writable.borrow_mut().remove(range.clone());
        self.populated.borrow_mut().remove(range.clone());
        self.regions.borrow_mut().remove(range);
    }

    /// Maps zeros at usable pages.
    pub fn map_zeros(&self, range: Range<u64>, access: i32) {
        self.map(range, Region { access, backing: Backing::Zeros });
    }

    pub fn map_stack(&self, range: Range<u64>) {
        self.map(range, Region { access: READ_AND_WRITE, backing: Backing::Stack });
    }

    /// Lets the first thread's stack reach this size, or the mapping below it. It never shrinks.
    pub fn grow_stack(&self, size: u64) {
        let parts = self.parts(&USABLE);
        let mut stack = parts.iter().filter(|(_, region)| region.backing == Backing::Stack);
        let Some(((bottom, region), (top, _))) = stack.clone().next().zip(stack.next_back()) else { return };
        let ends_below = parts.iter().map(|(part, _)| part.end).filter(|&end| end <= bottom.start);
        let wanted = top.end - size.min(REQUEST_MAX as u64) / PAGE * PAGE;
        self.map(ends_below.fold(wanted, u64::max)..bottom.start, *region);
    }

    /// Maps a file at usable pages, from an offset that begins a page. Only an image's can be shared.
    #[allow(clippy::ptr_arg, reason = "a file that is borrowed lies in the build")]
    pub fn map_file(
        &self,
        range: Range<u64>,
        access: i32,
        file: &Cow<'static, [u8]>,
        offset: u64,
        is_shared: bool,
    ) {
        let bytes = file.get(offset as usize..).unwrap_or_default();
        let bytes = &bytes[..bytes.len().min((range.end - range.start) as usize)];
        let filled = range.start..range.start + (bytes.len() as u64).next_multiple_of(PAGE);
        self.map(filled.end..range.end, Region { access, backing: Backing::PastTheEnd });
        match file {
            _ if bytes.is_empty() => {}
            Cow::Borrowed(_) => {
                let distance = (bytes.as_ptr() as u64).wrapping_sub(range.start);
                let backing = Backing::Image { distance, is_shared };
                self.map(filled, Region { access, backing });
            }
            Cow::Owned(_) => self.map_copy(filled, access, bytes),
        }
    }

    fn map_copy(&self, range: Range<u64>, access: i32, bytes: &[u8]) {
        self.map(
            range.clone(),
            Region { access: READ_AND_WRITE, backing: Backing::Copy { is_detached: true } },
        );
        self.store(range.start, bytes);
        self.change(range, Region { access, backing: Backing::Copy { is_detached: false } });
    }

    /// Where the program has mapped a file, and from which offsets.
    pub fn mappings_of(&self, file: InodeId) -> Vec<(Range<u64>, u64)> {
        let files = self.files.borrow();
        let own = files.iter().filter(|(_, (mapped, _))| *mapped == file);
        own.map(|(part, (_, distance))| (part.clone(), part.start.wrapping_add(*distance))).collect()
    }

    /// Has a page of a file's mapping show these bytes, or lie beyond the file's end.
    pub fn replace_page_of_file(&self, at: u64, bytes: Option<&[u8]>) {
        let mapping = self.files.borrow().get(&at).copied().zip(self.regions.borrow().get(&at).copied());
        let (file, Region { access, .. }) = mapping.expect("a file is mapped there");
        let is_locked = self.locked.borrow().contains(&at);
        match bytes {
            Some(bytes) => self.map_copy(at..at + PAGE, access, bytes),
            None => self.map(at..at + PAGE, Region { access, backing: Backing::PastTheEnd }),
        }
        self.files.borrow_mut().insert(at..at + PAGE, file);
        self.set_locked(at..at + PAGE, is_locked);
    }

    /// Changes the access to the mapped parts of a range.
    pub fn protect(&self, range: Range<u64>, access: i32) {
        for (part, region) in self.parts(&range).into_iter().filter(|(_, region)| region.access != access) {
            self.change(part.clone(), Region { access, ..region });
            if !self.locks_on_fault.get() {
                self.locked.borrow().overlapping(&part).for_each(|it| self.populate(&common(it, &part)));
            }
        }
    }

    fn unmap(&self, range: Range<u64>) {
        for (part, _) in self.parts(&range).into_iter().filter(|(part, _)| !part.is_empty()) {
            self.order(Sysno::munmap, [part.start, part.end - part.start]);
            self.forget(part);
        }
    }

    /// `file` gives what the descriptor refers to.
    pub fn mmap(
        &self,
        [at, length, access, flags, _, offset]: [u64; 6],
        file: impl FnOnce() -> Result<Option<MappedFile>, Errno>,
    ) -> Result<u64, Failed> {
        let (access, has) = (access as i32 & (READ_AND_WRITE | PROT_EXEC), |flag| flags as i32 & flag != 0);
        if length == 0 || !offset.is_multiple_of(PAGE) || !has(libc::MAP_SHARED | libc::MAP_PRIVATE) {
            return Err(Errno::EINVAL.into());
        }
        // The machine has set no huge pages aside.
        if has(libc::MAP_HUGETLB) {
            return Err(Errno::ENOMEM.into());
        }
        let file = if has(MAP_ANONYMOUS) { None } else { file()? };
        if file.is_none() && access & PROT_WRITE != 0 && !has(libc::MAP_NORESERVE) {
            check_request(length)?;
        }
        let range = if has(MAP_FIXED | MAP_FIXED_NOREPLACE) {
            pages(at, length)?
        } else {
            let wished = pages(at & !(PAGE - 1), length).ok().filter(|range| self.is_free(range));
            let arena = if has(libc::MAP_32BIT) { ARENA_32 } else { ARENA };
            wished.map_or_else(|| self.find_room_in(&arena, length), Ok)?
        };
        match file {
            _ if !is_usable(&range) => {
                return Err(Failed::Refused("of an address that is kept for the simulator"));
            }
            _ if has(libc::MAP_GROWSDOWN) => return Err(Failed::Refused("of memory that grows down")),
            _ if has(MAP_FIXED_NOREPLACE) && !self.is_free(&range) => return Err(Errno::EEXIST.into()),
            Some((_, file))
                if has(libc::MAP_SHARED) && (access & PROT_WRITE != 0 || matches!(file, Cow::Owned(_))) =>
            {
                return Err(Failed::Refused("of one of an executable's own files with MAP_SHARED"));
            }
            Some((inode, file)) => {
                self.map_file(range.clone(), access, &file, offset, has(libc::MAP_SHARED));
                self.files.borrow_mut().insert(range.clone(), (inode, offset.wrapping_sub(range.start)));
            }
            None if has(libc::MAP_SHARED) => {
                self.map(range.clone(), Region { access, backing: Backing::Shared })
            }
            None => self.map_zeros(range.clone(), access),
        }
        if has(libc::MAP_LOCKED) {
            self.set_locked(range.clone(), true);
        }
        if has(libc::MAP_POPULATE) && !has(libc::MAP_NONBLOCK) {
            self.populate(&range);
        }
        Ok(range.start)
    }

    pub fn munmap(&self, [at, length, ..]: [u64; 6]) -> Result<u64, Failed> {
        self.unmap(Some(pages(at, length)?).filter(|range| !range.is_empty()).ok_or(Errno::EINVAL)?);
        Ok(0)
    }

    /// The pages that a call names, all of which must be mapped.
    fn mapped_pages(&self, at: u64, length: u64) -> Result<Range<u64>, Errno> {
        Some(pages(at, length)?).filter(|range| self.is_all(range, |_| true)).ok_or(Errno::ENOMEM)
    }

    pub fn mprotect(&self, [at, length, access, ..]: [u64; 6]) -> Result<u64, Failed> {
        if access as i32 & !(READ_AND_WRITE | PROT_EXEC) != 0 {
            return Err(Errno::EINVAL.into());
        }
        let range = self.mapped_pages(at, length)?;
        let may_be_written =
            |region: &Region| !matches!(region.backing, Backing::Image { is_shared: true, .. });
        if access as i32 & PROT_WRITE != 0 && !self.is_all(&range, may_be_written) {
            return Err(Failed::Refused("that makes a file's MAP_SHARED mapping writable"));
        }
        if !range.is_empty() {
            self.protect(range, access as i32);
        }
        Ok(0)
    }

    /// No mapping has anything to write back.
    pub fn msync(&self, [at, length, flags, ..]: [u64; 6]) -> Result<u64, Failed> {
        if ![0, libc::MS_SYNC, libc::MS_ASYNC].contains(&(flags as i32 & !libc::MS_INVALIDATE)) {
            return Err(Errno::EINVAL.into());
        }
        if flags as i32 & libc::MS_INVALIDATE != 0 && self.first_locked(&pages(at, length)?).is_some() {
            return Err(Errno::EBUSY.into());
        }
        Ok(self.mapped_pages(at, length).map(|_| 0)?)
    }

    pub fn madvise(&self, [at, length, advice, ..]: [u64; 6]) -> Result<u64, Failed> {
        let range = pages(at, length)?;
        let has = |test: fn(Backing) -> bool| self.parts(&range).iter().any(|(_, it)| test(it.backing));
        let lacks = |access: i32| self.parts(&range).iter().any(|(_, it)| it.access & access == 0);
        // Linux follows the advice around a hole, and then fails.
        let answer = self.mapped_pages(at, length).map(|_| 0).map_err(Failed::from);
        match advice as i32 {
            libc::MADV_FREE if has(|it| !matches!(it, Backing::Zeros | Backing::Stack)) => {
                return Err(Errno::EINVAL.into());
            }
            libc::MADV_POPULATE_READ if lacks(PROT_READ) => return Err(Errno::EINVAL.into()),
            libc::MADV_POPULATE_WRITE if lacks(PROT_WRITE) => return Err(Errno::EINVAL.into()),
            libc::MADV_DONTNEED | libc::MADV_FREE | libc::MADV_COLD | libc::MADV_PAGEOUT
                if let Some(locked) = self.first_locked(&range) =>
            {
                return match self.madvise([at, locked - at, advice, 0, 0, 0]) {
                    refused @ Err(Failed::Refused(_)) => refused,
                    _ => Err(Errno::EINVAL.into()),
                };
            }
            libc::MADV_POPULATE_READ | libc::MADV_POPULATE_WRITE if has(|it| it == Backing::PastTheEnd) => {
                return Err(Errno::EFAULT.into());
            }
            // Freeing lazily would show how short of memory the real machine is.
            libc::MADV_DONTNEED | libc::MADV_DONTNEED_LOCKED | libc::MADV_FREE => {}
            libc::MADV_REMOVE => return Err(Failed::Refused("with MADV_REMOVE")),
            libc::MADV_POPULATE_WRITE => {
                self.populate(&range);
                return answer;
            }
            libc::MADV_NORMAL..=libc::MADV_WILLNEED | libc::MADV_DONTFORK..=libc::MADV_POPULATE_READ => {
                return answer;
            }
            _ => return Err(Errno::EINVAL.into()),
        }
        for (part, region) in self.parts(&range) {
            match region.backing {
                Backing::Shared => {}
                Backing::Copy { .. } => {
                    return Err(Failed::Refused("that discards a mapping of an executable's own file"));
                }
                _ => {
                    self.order(
                        Sysno::madvise,
                        [part.start, part.end - part.start, libc::MADV_DONTNEED as u64],
                    );
                    self.populated.borrow_mut().remove(part);
                }
            }
        }
        answer
    }

    /// A mapping that grows moves if it may.
    pub fn mremap(&self, [at, old_length, length, flags, ..]: [u64; 6]) -> Result<u64, Failed> {
        let (old, kept) = (pages(at, old_length)?, pages(at, length)?);
        if flags as i32 & !libc::MREMAP_MAYMOVE != 0 || old.is_empty() {
            return Err(Failed::Refused("to a given address, or for a second mapping"));
        }
        if kept.is_empty() {
            return Err(Errno::EINVAL.into());
        }
        let first = self.regions.borrow().get(&at).copied();
        let is_of_file = self.files.borrow().get_key_value(&at).is_some_and(|(part, _)| old.end <= part.end);
        let is_one_mapping = |first: &Region| {
            self.is_all(&old, |region| region == first || is_of_file && region.access == first.access)
        };
        let region = first.filter(is_one_mapping).ok_or(Errno::EFAULT)?;
        if kept.end <= old.end {
            self.unmap(kept.end..old.end);
            return Ok(at);
        }
        let is_locked = self.first_locked(&old).is_some();
        // A lock on a part has split the mapping.
        if is_locked && self.locked.borrow().gaps(&old).next().is_some() {
            return Err(Errno::EFAULT.into());
        }
        if flags as i32 == 0 && !self.is_free(&(old.end..kept.end)) {
            return Err(Errno::ENOMEM.into());
        }
        if region.backing != Backing::Zeros {
            return Err(Failed::Refused("that grows a mapping which is shared, or of a file"));
        }
        check_request(kept.end - old.end)?;
        if flags as i32 == 0 {
            self.map(old.end..kept.end, region);
            self.set_locked(kept, is_locked);
            return Ok(at);
        }
        let new = self.find_room(length)?;
        let moving = (libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED) as u64;
        self.order(Sysno::mremap, [at, old_length, length, moving, new.start]);
        let populated = Vec::from_iter(self.populated.borrow().overlapping(&old).map(|it| common(it, &old)));
        self.forget(old);
        self.note(new.clone(), region);
        populated.iter().for_each(|it| self.populate(&(it.start - at + new.start..it.end - at + new.start)));
        self.set_locked(new.clone(), is_locked);
        Ok(new.start)
    }

    pub fn brk(&self, wanted: u64) -> u64 {
        if (HEAP_START..ARENA.start).contains(&wanted) {
            let [old, new] = [self.heap_end.get(), wanted].map(|end| end.next_multiple_of(PAGE));
            if new <= old || self.is_free(&(old..new)) && check_request(new - old).is_ok() {
                if new < old {
                    self.unmap(new..old)
                } else {
                    self.map_zeros(old..new, READ_AND_WRITE)
                }
                self.heap_end.set(wanted);
            }
        }
        self.heap_end.get()
    }

    /// Whether Linux would answer a touch of this address with `SIGBUS`.
    pub fn is_past_a_files_end(&self, address: u64) -> bool {
        let region = self.regions.borrow().get(&address).copied();
        region.is_some_and(|region| region.backing == Backing::PastTheEnd && region.access != PROT_NONE)
    }

    /// Where the simulator has the byte of the image that is mapped at this address.
    pub fn packed_address(&self, address: u64) -> Option<u64> {
        let Backing::Image { distance, .. } = self.regions.borrow().get(&address)?.backing else {
            return None;
        };
        Some(address.wrapping_add(distance))
    }

    /// How much real memory the process takes after this many page faults, apart from the image, which all share.
    /// It includes the pages of zeros that have only been read.
    pub fn resident_bytes(&self, faults: u64) -> usize {
        let (mut own, mut of_image) = (0, 0);
        for (part, region) in self.ever_writable.borrow().iter().flat_map(|range| self.parts(range)) {
            let count = if let Backing::Image { .. } = region.backing { &mut of_image } else { &mut own };
            *count += self.resident_pages(part);
        }
        // Linux does not say which of a file's pages have been copied, but each copy takes a fault.
        (own + of_image.min(faults as usize)) * PAGE as usize
    }

    /// Notes that Linux gives these pages memory now, as far as they can be written. It grows the first stack only as that is used.
    fn populate(&self, range: &Range<u64>) {
        let takes_memory = |it: &Region| it.allows() & PROT_WRITE != 0 && it.backing != Backing::Stack;
        for (part, _) in
            self.parts(range).into_iter().filter(|(part, it)| !part.is_empty() && takes_memory(it))
        {
            self.newly_populated.update(|count| count + (part.end - part.start) / PAGE);
            self.populated.borrow_mut().insert(part);
        }
    }

    /// How much more memory the process would take on Linux, in such pages that it has not touched.
    pub fn untouched_bytes(&self) -> usize {
        let untouched =
            |it: &Range<u64>| (it.end - it.start) as usize - self.resident_pages(it.clone()) * PAGE as usize;
        self.populated.borrow().iter().map(untouched).sum()
    }

    fn resident_pages(&self, range: Range<u64>) -> usize {
        const STEP: u64 = SCRATCH_SIZE as u64 * PAGE;
        let count_from = |start| {
            let length = STEP.min(range.end - start);
            self.stub.make(Call::new(Sysno::mincore, [start, length, SCRATCH]));
            self.stub.flush();
            self.stub.with_mailbox(|mailbox| {
                mailbox.scratch[..(length / PAGE) as usize].iter().filter(|&page| page & 1 == 1).count()
            })
        };
        range.clone().step_by(STEP as usize).map(count_from).sum()
    }

    fn check_access(&self, at: u64, length: usize, any_of: i32) -> Result<(), Errno> {
        let end = at.checked_add(length as u64);
        end.filter(|&end| self.is_all(&(at..end), |region| region.allows() & any_of != 0))
            .map(drop)
            .ok_or(Errno::EFAULT)
    }

    pub fn get<T: Pod>(&self, at: u64) -> Result<T, Errno> {
        let mut value = T::zeroed();
        self.read(at, bytes_of_mut(&mut value)).map(|()| value)
    }

    pub fn put<T: Pod>(&self, at: u64, value: &T) -> Result<(), Errno> {
        Memory::write(&mut &*self, at, bytes_of(value))
    }
}

impl Memory for &AddressSpace {
    fn read(&self, at: u64, to: &mut [u8]) -> Result<(), Errno> {
        self.check_access(at, to.len(), READ_AND_WRITE | PROT_EXEC)?;
        if !to.is_empty() {
            self.transcript.read(&self.stub, at, to);
        }
        Ok(())
    }

    fn write(&mut self, at: u64, from: &[u8]) -> Result<(), Errno> {
        self.check_access(at, from.len(), PROT_WRITE).map(|()| self.store(at, from))
    }

    fn maps(&self) -> Option<String> {
        let image = Image::find(self.image).ok()?;
        let line = |(part, Region { access, backing }): (Range<u64>, Region)| {
            let (offset, inode, name) = match self.packed_address(part.start) {
                Some(at) => image.files().zip(1..).find_map(|((path, bytes), inode)| {
                    let offset = at.wrapping_sub(bytes.as_ptr() as u64);
                    (offset < bytes.len() as u64).then_some((offset, inode, path))
                })?,
                None if backing == Backing::Stack => (0, 0, "[stack]"),
                None => (0, 0, if part.start == HEAP_START { "[heap]" } else { "" }),
            };
            let letters = [(PROT_READ, 'r'), (PROT_WRITE, 'w'), (PROT_EXEC, 'x')];
            let letters =
                String::from_iter(letters.map(|(bit, letter)| if access & bit == 0 { '-' } else { letter }));
            let is_shared = matches!(backing, Backing::Shared | Backing::Image { is_shared: true, .. });
            let (Range { start, end }, sharing) = (part, if is_shared { 's' } else { 'p' });
            Some(format!("{start:08x}-{end:08x} {letters}{sharing} {offset:08x} 00:00 {inode} {name}\n"))
        };
        self.parts(&USABLE).into_iter().map(line).collect()
    }
}
