//! Listing directories, and the working directory.

use seedbed_machine::dice::SplitMix64;
use seedbed_machine::disk::InodeId;
use syscalls::{Errno, Sysno};

use super::paths::{LastLink, SEARCH, check_permission, is_directory};
use super::status::kind;
use crate::calls::{Call, Outcome};
use crate::kernel::Kernel;

/// The fields of `struct linux_dirent64` before its name.
const HEADER: usize = 19;

/// `getdents64`.
pub(super) fn list(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [descriptor, at, room, ..] = call.arguments;
    let (id, directory) = kernel.open_file(descriptor, Errno::ENOTDIR)?;
    let (disk, key) = (kernel.disk(call.host, b"")?, kernel.setup.machine_key());
    let entries = disk[directory].entries().ok_or(Errno::ENOTDIR)?;
    if disk[directory].links == 0 {
        return Err(Errno::ENOENT.into());
    }
    let file = kernel.file(id);
    if file.offset == 0 || file.listing.is_empty() {
        // As on ext4, the order is that of a hash that differs between disks, so code that expects another is found out.
        let mut names: Vec<_> = entries.keys().cloned().collect();
        names.sort_by_cached_key(|name| {
            name.iter().fold(key, |hash, &byte| SplitMix64::scramble(hash ^ u64::from(byte)))
        });
        file.listing = [b".".into(), b"..".into()].into_iter().chain(names).collect();
    }
    let mut records = Vec::new();
    while let Some(name) = file.listing.get(file.offset as usize) {
        let inode = match &name[..] {
            b"." => Some(directory),
            b".." => Some(disk[directory].parent),
            name => entries.get(name).copied(),
        };
        if let Some(inode) = inode {
            let record = record(inode, file.offset + 1, kind(&disk[inode].content), name);
            match (records.len() + record.len() <= room as u32 as usize, records.is_empty()) {
                (true, _) => records.extend(record),
                (false, true) => return Err(Errno::EINVAL.into()),
                (false, false) => break,
            }
        }
        file.offset += 1;
    }
    call.memory.write(at, &records)?;
    Ok(records.len() as u64)
}

/// A `struct linux_dirent64`. `kind` holds the bits of a mode that tell the kind of file.
fn record(inode: InodeId, next_offset: u64, kind: u32, name: &[u8]) -> Vec<u8> {
    let length = (HEADER + name.len() + 1).next_multiple_of(8);
    let (inode, next_offset, kind) = (inode.0.to_le_bytes(), next_offset.to_le_bytes(), [(kind >> 12) as u8]);
    let mut record = [&inode[..], &next_offset, &(length as u16).to_le_bytes(), &kind, name].concat();
    record.resize(length, 0);
    record
}

/// `chdir` and `fchdir`.
pub(super) fn change(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let (disk, directory) = if call.number == Sysno::chdir {
        let path = call.path(0)?;
        kernel.find(call.host, &path, LastLink::Follow)?
    } else {
        (kernel.disk(call.host, b"")?, kernel.inode_of(call.arguments[0])?.ok_or(Errno::ENOTDIR)?)
    };
    if !is_directory(&disk, directory) {
        return Err(Errno::ENOTDIR.into());
    }
    check_permission(&disk, directory, SEARCH)?;
    kernel.files.hold(directory);
    let former = std::mem::replace(&mut kernel.files.working_directory, directory);
    kernel.files.let_go(former);
    Ok(0)
}

/// `getcwd`.
pub(super) fn current(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let mut path = match kernel.files.working_directory {
        InodeId::ROOT => b"/".to_vec(),
        directory => {
            let disk = kernel.disk(call.host, b"")?;
            (disk[directory].links > 0).then(|| disk.path(directory)).ok_or(Errno::ENOENT)?
        }
    };
    path.push(0);
    if path.len() as u64 > call.arguments[1] {
        return Err(Errno::ERANGE.into());
    }
    call.memory.write(call.arguments[0], &path)?;
    Ok(path.len() as u64)
}
