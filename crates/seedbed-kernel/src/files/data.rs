//! Reading, writing and resizing files.

use seedbed_machine::disk::{Attribute, Content, DiskFull, Files as Disk, InodeId, PAGE, Pages, SyncScope};
use syscalls::{Errno, Sysno};

use super::paths::{LastLink, WRITE, check_permission};
use crate::abi::Buffer;
use crate::calls::{Call, Outcome};
use crate::descriptors::Object;
use crate::kernel::Kernel;
use crate::memory::{Memory, total_length};
use crate::state::object_id::ObjectId;

/// The longest file that ext4 allows.
const LENGTH_MAX: u64 = (1 << 44) - 4096;
/// The most bytes that one call moves.
const TRANSFER_MAX: usize = 0x7fff_f000;
/// The one of the machine's files that changes with time.
const UPTIME: &[u8] = b"/proc/uptime";

/// An offset or a length, which may not be negative.
fn unsigned(argument: u64) -> Result<u64, Errno> {
    if argument.cast_signed() < 0 { Err(Errno::EINVAL) } else { Ok(argument) }
}

/// With `O_DIRECT`, a transfer must be of whole sectors, in the file and in memory.
fn check_alignment(flags: i32, offset: u64, buffers: &[Buffer]) -> Result<(), Errno> {
    const SECTOR: u64 = 512;
    let mut bounds =
        buffers.iter().filter(|buffer| buffer.length > 0).flat_map(|it| [offset, it.start, it.length]);
    let is_misaligned = flags & libc::O_DIRECT != 0 && !bounds.all(|bound| bound.is_multiple_of(SECTOR));
    if is_misaligned { Err(Errno::EINVAL) } else { Ok(()) }
}

/// The bytes of an inode that must be a regular file.
fn pages<'a>(disk: &'a Disk<'_>, inode: InodeId) -> Result<&'a Pages, Errno> {
    match &disk[inode].content {
        Content::File(pages) => Ok(pages),
        Content::Directory(_) => Err(Errno::EISDIR),
        Content::Symlink(_) | Content::Device(_) | Content::Socket => Err(Errno::EINVAL),
    }
}

/// `read` and `readv` on a file whose access mode allows them.
pub(crate) fn read(kernel: &mut Kernel, call: &mut Call<'_>, _: ObjectId, buffers: &[Buffer]) -> Outcome {
    read_from(kernel, call, buffers, None)
}

/// `write` and `writev` on a file whose access mode allows them.
pub(crate) fn write(kernel: &mut Kernel, call: &mut Call<'_>, _: ObjectId, buffers: &[Buffer]) -> Outcome {
    write_to(kernel, call, buffers, None, 0)
}

/// `pread64`, `preadv` and `preadv2`.
pub(crate) fn read_at(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let (buffers, offset) = buffers_and_offset(call)?;
    read_from(kernel, call, &buffers, offset)
}

/// `pwrite64`, `pwritev` and `pwritev2`.
pub(crate) fn write_at(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let (buffers, offset) = buffers_and_offset(call)?;
    let given = if call.number == Sysno::pwritev2 { call.integers()[5] } else { 0 };
    let as_for_open = [(libc::RWF_APPEND, libc::O_APPEND), (libc::RWF_DSYNC | libc::RWF_SYNC, libc::O_DSYNC)];
    let flags = as_for_open.iter().filter(|(bits, _)| given & bits != 0).map(|(_, flag)| flag).sum();
    write_to(kernel, call, &buffers, offset, flags)
}

pub(crate) fn buffers_and_offset(call: &Call<'_>) -> Result<(Vec<Buffer>, Option<u64>), Errno> {
    let [_, start, length, offset, ..] = call.arguments;
    let has_flags = matches!(call.number, Sysno::preadv2 | Sysno::pwritev2);
    // Linux answers so for a flag that it lacks, and for `RWF_NOWAIT` where the file system does.
    if has_flags
        && call.integers()[5] & !(libc::RWF_HIPRI | libc::RWF_DSYNC | libc::RWF_SYNC | libc::RWF_APPEND) != 0
    {
        return Err(Errno::EOPNOTSUPP);
    }
    let is_at_position = has_flags && offset == u64::MAX;
    let offset = (!is_at_position).then(|| unsigned(offset)).transpose()?;
    match call.number {
        Sysno::pread64 | Sysno::pwrite64 => Ok((vec![Buffer { start, length }], offset)),
        _ => Ok((call.memory.buffers(start, length)?, offset)),
    }
}

/// Reads at `offset`, or else at the file's position, which then moves on.
fn read_from(kernel: &mut Kernel, call: &mut Call<'_>, buffers: &[Buffer], offset: Option<u64>) -> Outcome {
    let (id, inode) = kernel.open_file(call.arguments[0], Errno::ESPIPE)?;
    if !kernel.descriptors[id].can_read() {
        return Err(Errno::EBADF.into());
    }
    let (start, room) = (offset.unwrap_or(kernel.file(id).offset), total_length(buffers).min(TRANSFER_MAX));
    let mut disk = kernel.disk(call.host, b"")?;
    if let Content::Device(_) = disk[inode].content {
        return Ok(call.memory.scatter_valid(buffers, &vec![0; room])? as u64);
    }
    let length = if kernel.files.system_files.get(UPTIME) == Some(&inode) {
        let text = kernel.system_file(UPTIME).expect("every machine has it");
        call.memory.scatter_valid(buffers, text.get(start as usize..).unwrap_or_default())?
    } else {
        if start < pages(&disk, inode)?.length() {
            check_alignment(kernel.descriptors[id].flags, start, buffers)?;
        }
        let range = start..start.saturating_add(room as u64);
        kernel.files.mappings.collect(&mut disk, call.memory, inode, range.clone())?;
        call.memory.scatter_valid(buffers, &pages(&disk, inode)?.read(range))?
    } as u64;
    if offset.is_none() {
        kernel.file(id).offset += length;
    }
    Ok(length)
}

/// Writes at `offset`, or else at the file's position, which then moves on. `flags` add to the file's own.
fn write_to(
    kernel: &mut Kernel,
    call: &mut Call<'_>,
    buffers: &[Buffer],
    offset: Option<u64>,
    flags: i32,
) -> Outcome {
    if let Some(outcome) = kernel.resume_sync(call.memory) {
        return outcome;
    }
    let (id, inode) = kernel.open_file(call.arguments[0], Errno::ESPIPE)?;
    if !kernel.descriptors[id].can_write() {
        return Err(Errno::EBADF.into());
    }
    let (flags, bytes) =
        (flags | kernel.descriptors[id].flags, call.memory.gather_valid(buffers, TRANSFER_MAX)?);
    let mut disk = kernel.disk(call.host, b"")?;
    let Some(file) = disk[inode].pages().filter(|_| !bytes.is_empty()) else { return Ok(bytes.len() as u64) };
    // Linux appends even if the call names an offset.
    let start =
        if flags & libc::O_APPEND == 0 { offset.unwrap_or(kernel.file(id).offset) } else { file.length() };
    check_alignment(flags, start, buffers)?;
    let bytes = kernel.within_size_limit(start, &bytes)?;
    let length = kernel.write_bytes(&mut disk, call.memory, inode, start, bytes)?;
    if offset.is_none() {
        kernel.file(id).offset = start + length;
    }
    kernel.end_write(&mut disk, call.memory, flags, id, start, length)
}

impl Kernel {
    /// Fails, with a signal, if a file would reach beyond `RLIMIT_FSIZE`.
    fn check_size_limit(&mut self, length: u64) -> Result<(), Errno> {
        if length > self.limits.soft(libc::RLIMIT_FSIZE) {
            self.raise(libc::SIGXFSZ, Some(self.running_thread()));
            return Err(Errno::EFBIG);
        }
        Ok(())
    }

    /// Those of the bytes that this limit lets be written at an offset.
    fn within_size_limit<'a>(&mut self, offset: u64, bytes: &'a [u8]) -> Result<&'a [u8], Errno> {
        self.check_size_limit(offset + 1)?;
        Ok(&bytes[..bytes.len().min((self.limits.soft(libc::RLIMIT_FSIZE) - offset) as usize)])
    }

    /// Writes as many of the bytes as there is space for, which must be some, and shows them in the file's mappings.
    fn write_bytes(
        &mut self,
        disk: &mut Disk<'_>,
        memory: &mut dyn Memory,
        inode: InodeId,
        offset: u64,
        bytes: &[u8],
    ) -> Outcome {
        let room = LENGTH_MAX.checked_sub(offset).filter(|&room| room > 0).ok_or(Errno::EFBIG)?;
        let length = disk.write(inode, offset, &bytes[..bytes.len().min(room as usize)]);
        self.files.mappings.show(memory, inode, offset, &bytes[..length as usize])?;
        self.files.mappings.follow_length(disk, memory, inode)?;
        if length == 0 { Err(Errno::ENOSPC.into()) } else { Ok(length) }
    }

    /// Answers a call that has written `length` bytes, after syncing them if the file's flags ask for that.
    fn end_write(
        &mut self,
        disk: &mut Disk<'_>,
        memory: &mut dyn Memory,
        flags: i32,
        id: ObjectId,
        start: u64,
        length: u64,
    ) -> Outcome {
        if flags & libc::O_DSYNC == 0 {
            return Ok(length);
        }
        self.files.mappings.collect_all(disk, memory)?;
        let scope = SyncScope::Bytes { file: self.file(id).inode, start, end: start + length };
        self.start_file_sync(disk, &[(scope, Some(id))], length)
    }

    /// Changes an attribute. What a truncation cuts off also leaves the file's mappings.
    pub(super) fn set_attribute(
        &mut self,
        disk: &mut Disk<'_>,
        memory: &mut dyn Memory,
        inode: InodeId,
        attribute: Attribute,
    ) -> Result<(), Errno> {
        if let Attribute::Length(length) = attribute {
            self.files.mappings.clear_from(disk, memory, inode, length)?;
        }
        disk.set(inode, attribute).map_err(|DiskFull| Errno::ENOSPC)?;
        self.files.mappings.follow_length(disk, memory, inode)
    }
}

pub(super) fn seek(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [descriptor, distance, whence, ..] = call.arguments;
    if let Object::Null | Object::Random = kernel.descriptors[kernel.descriptors.id(descriptor)?].object {
        return Ok(0);
    }
    let (id, inode) = kernel.open_file(descriptor, Errno::ESPIPE)?;
    let length = kernel.disk(call.host, b"")?[inode].pages().map_or(0, Pages::length);
    let from = |base: u64| base.checked_add_signed(distance.cast_signed()).filter(|&sum| sum <= LENGTH_MAX);
    let offset = match whence as i32 {
        libc::SEEK_SET => from(0),
        libc::SEEK_CUR => from(kernel.file(id).offset),
        libc::SEEK_END => from(length),
        // A file system may report no holes but the one at the end.
        libc::SEEK_DATA | libc::SEEK_HOLE if distance >= length => return Err(Errno::ENXIO.into()),
        libc::SEEK_DATA => Some(distance),
        libc::SEEK_HOLE => Some(length),
        _ => None,
    };
    kernel.file(id).offset = offset.ok_or(Errno::EINVAL)?;
    Ok(kernel.file(id).offset)
}

/// `truncate` and `ftruncate`.
pub(super) fn truncate(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let length = unsigned(call.arguments[1])?;
    let (mut disk, inode) = if call.number == Sysno::truncate {
        let path = call.path(0)?;
        let (disk, inode) = kernel.find(call.host, &path, LastLink::Follow)?;
        pages(&disk, inode)?;
        check_permission(&disk, inode, WRITE)?;
        (disk, inode)
    } else {
        let (id, inode) = kernel.open_file(call.arguments[0], Errno::EINVAL)?;
        let disk = kernel.disk(call.host, b"")?;
        disk[inode].pages().filter(|_| kernel.descriptors[id].can_write()).ok_or(Errno::EINVAL)?;
        (disk, inode)
    };
    if length > pages(&disk, inode)?.length() {
        kernel.check_size_limit(length)?;
    }
    if length > LENGTH_MAX {
        return Err(Errno::EFBIG.into());
    }
    kernel.set_attribute(&mut disk, call.memory, inode, Attribute::Length(length))?;
    Ok(0)
}

/// `fallocate`.
pub(super) fn allocate(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    const PUNCH_HOLE: i32 = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
    let [descriptor, mode, offset, length, ..] = call.arguments;
    let (id, inode) = kernel.open_file(descriptor, Errno::ESPIPE)?;
    let end = unsigned(offset)? + unsigned(length.wrapping_sub(1))? + 1;
    if !kernel.descriptors[id].can_write() {
        return Err(Errno::EBADF.into());
    }
    let mut disk = kernel.disk(call.host, b"")?;
    let present_length = disk[inode].pages().ok_or(Errno::ENODEV)?.length();
    match mode as i32 {
        _ if end > LENGTH_MAX => return Err(Errno::EFBIG.into()),
        PUNCH_HOLE => {
            kernel.files.mappings.collect_unchanged(&mut disk, call.memory);
            kernel.files.mappings.collect(&mut disk, call.memory, inode, offset..end)?;
            let written = pages(&disk, inode)?.written_parts(offset..end);
            for (start, length) in written.map(|(start, part)| (start, part.len())).collect::<Vec<_>>() {
                kernel.write_bytes(&mut disk, call.memory, inode, start, &vec![0; length])?;
            }
            let end = if end > present_length { end.max(present_length.next_multiple_of(PAGE)) } else { end };
            let hole = offset.next_multiple_of(PAGE)..end / PAGE * PAGE;
            if !hole.is_empty() {
                kernel.set_attribute(
                    &mut disk,
                    call.memory,
                    inode,
                    Attribute::Freed(hole.start, hole.end),
                )?;
                kernel.files.mappings.watch_again(call.memory, inode, hole)?;
            }
        }
        mode @ (0 | libc::FALLOC_FL_KEEP_SIZE) => {
            if mode == 0 && end > present_length {
                kernel.check_size_limit(end)?;
            }
            kernel.set_attribute(&mut disk, call.memory, inode, Attribute::Reserved(offset, end))?;
            if mode == 0 && end > present_length {
                kernel.set_attribute(&mut disk, call.memory, inode, Attribute::Length(end))?;
            }
        }
        _ => return Err(Errno::EOPNOTSUPP.into()),
    }
    Ok(0)
}

/// `copy_file_range`.
pub(super) fn copy(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    if let Some(outcome) = kernel.resume_sync(call.memory) {
        return outcome;
    }
    let [from, from_offset, to, to_offset, length, flags] = call.arguments;
    let ((from, source), (to, target)) =
        (kernel.open_file(from, Errno::EINVAL)?, kernel.open_file(to, Errno::EINVAL)?);
    let mut disk = kernel.disk(call.host, b"")?;
    pages(&disk, source).and(pages(&disk, target))?;
    let (reader, writer) = (&kernel.descriptors[from], &kernel.descriptors[to]);
    if !reader.can_read() || !writer.can_write() || writer.flags & libc::O_APPEND != 0 {
        return Err(Errno::EBADF.into());
    }
    let start = unsigned(call.memory.get_if_given(from_offset)?.unwrap_or(kernel.file(from).offset))?;
    let destination = unsigned(call.memory.get_if_given(to_offset)?.unwrap_or(kernel.file(to).offset))?;
    let range = start..start + length.min(TRANSFER_MAX as u64);
    kernel.files.mappings.collect(&mut disk, call.memory, source, range.clone())?;
    let bytes = pages(&disk, source)?.read(range);
    if flags as u32 != 0 || source == target && start.abs_diff(destination) < bytes.len() as u64 {
        return Err(Errno::EINVAL.into());
    }
    if bytes.is_empty() {
        return Ok(0);
    }
    let bytes = kernel.within_size_limit(destination, &bytes)?;
    let copied = kernel.write_bytes(&mut disk, call.memory, target, destination, bytes)?;
    for (id, given, offset) in [(from, from_offset, start + copied), (to, to_offset, destination + copied)] {
        if given == 0 { kernel.file(id).offset = offset } else { call.memory.put(given, &offset)? }
    }
    kernel.end_write(&mut disk, call.memory, kernel.descriptors[to].flags, to, destination, copied)
}

/// The calls that only affect speed.
pub(super) fn advise(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    kernel.open_file(call.arguments[0], Errno::ESPIPE)?;
    Ok(0)
}
