//! The system calls about mapped files.

use std::ops::Range;

use libc::{MAP_FIXED, MAP_FIXED_NOREPLACE, MAP_PRIVATE, PROT_WRITE};
use seedbed_machine::disk::{PAGE, SyncScope};
use syscalls::Errno;

use super::table::{Mapping, Sharing};
use crate::calls::{Call, Outcome, refuse};
use crate::kernel::Kernel;
use crate::memory::MemoryChange;

/// The whole pages that an address and a length name.
fn pages(start: u64, length: u64) -> Result<Range<u64>, Errno> {
    let end = start.checked_add(length).and_then(|end| end.checked_next_multiple_of(PAGE));
    end.filter(|_| start.is_multiple_of(PAGE) && length > 0).map(|end| start..end).ok_or(Errno::EINVAL)
}

/// `mmap`.
pub(in crate::files) fn map(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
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
        Mapping { addresses: start..start + length, file: id, inode, offset, sharing, access },
    )
}

/// `munmap`.
pub(in crate::files) fn unmap(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let hole = pages(call.arguments[0], call.arguments[1])?;
    let mut disk = kernel.disk(call.host, b"")?;
    kernel.remove_mappings(&mut disk, call.memory, hole.clone())?;
    Ok(call.memory.change(MemoryChange::Unmap(hole.start, hole.end - hole.start))?)
}

/// `mremap`. A mapping that grows always moves.
pub(in crate::files) fn remap(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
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
pub(in crate::files) fn protect(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let ([start, length, ..], access) = (call.arguments, call.integers()[2]);
    kernel.note_access(pages(start, length)?, access)?;
    call.memory.change(MemoryChange::Protect(start, length, access))?;
    kernel.files.mappings.protect(call.memory, pages(start, length)?)?;
    Ok(0)
}

/// `msync`.
pub(in crate::files) fn sync(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    if let Some(outcome) = kernel.resume_sync(call.memory) {
        return outcome;
    }
    let addresses = pages(call.arguments[0], call.arguments[1].max(1))?;
    let is_shared = |mapping: &&Mapping| matches!(mapping.sharing, Sharing::Shared { .. });
    let scope = |mapping: &Mapping| {
        let offset = |address: u64| {
            mapping.offset
                + (address.clamp(mapping.addresses.start, mapping.addresses.end) - mapping.addresses.start)
        };
        let (start, end) = (offset(addresses.start), offset(addresses.end));
        (SyncScope::Bytes { file: mapping.inode, start, end }, Some(mapping.file))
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

/// `madvise`. The pages of a file are never dropped, so only the advice about their space changes anything.
pub(in crate::files) fn advise(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let ([start, length, ..], advice) = (call.arguments, call.integers()[2]);
    if advice == libc::MADV_REMOVE {
        return Err(refuse("punched a hole with `MADV_REMOVE`", "Use `fallocate` instead"));
    }
    let needed = match advice {
        libc::MADV_POPULATE_READ if length > 0 => libc::PROT_READ,
        libc::MADV_POPULATE_WRITE if length > 0 => PROT_WRITE,
        _ => return Ok(0),
    };
    if kernel.files.mappings.within(pages(start, length)?).any(|mapping| mapping.access & needed == 0) {
        return Err(Errno::EINVAL.into());
    } else if needed != PROT_WRITE {
        return Ok(0);
    }
    let mut disk = kernel.disk(call.host, b"")?;
    kernel.files.mappings.collect_all(&mut disk, call.memory)?;
    for page in pages(start, length)?.step_by(PAGE as usize) {
        for mapping in kernel.files.mappings.within(page..page + PAGE) {
            if mapping.writes_through(mapping.access) && disk.is_hole(mapping.inode, mapping.offset_of(page))
            {
                if disk.is_full(mapping.inode) {
                    return Err(Errno::EFAULT.into());
                }
                mapping.rewrite(&mut disk, page);
            }
        }
    }
    Ok(0)
}
