//! Making, moving and removing names.

use std::collections::BTreeMap;

use seedbed_machine::disk::{Content, Files as Disk, InodeId, Tree};
use syscalls::{Errno, Sysno};

use super::paths::{LastLink, Path, Place, WRITE, check_permission, is_directory};
use crate::calls::{Call, Host, Outcome};
use crate::kernel::Kernel;

/// What `/proc/self/exe` points to.
const EXECUTABLE: &[u8] = b"/usr/bin/seedbed-build";

/// Checks that a new name can be put at this place.
fn check_free(disk: &Disk<'_>, place: &Place, is_for_directory: bool) -> Result<(), Errno> {
    match place.inode {
        Some(_) => Err(Errno::EEXIST),
        None if place.ends_in_slash && !is_for_directory => Err(Errno::ENOENT),
        None => place.check_changeable(disk),
    }
}

/// `mkdir` and `mkdirat`.
pub(super) fn make_directory(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [_, b, c, ..] = call.arguments;
    let (path, mode) = if call.number == Sysno::mkdir { (call.path(0)?, b) } else { (call.path_at(0)?, c) };
    let (mut disk, place) = kernel.locate(call.host, &path, LastLink::Keep)?;
    check_free(&disk, &place, true)?;
    // A directory takes up a page, even when it is empty. An empty file takes up none.
    if disk.is_full(place.entry.directory) {
        return Err(Errno::ENOSPC.into());
    }
    let mode = mode as u32 & 0o1777 & !kernel.files.umask;
    let inode = disk.create(Content::Directory(BTreeMap::new()), mode, place.entry.directory);
    disk.link(place.entry, inode);
    Ok(0)
}

impl Kernel {
    /// Makes the file that names a Unix socket. It outlives the socket.
    pub(crate) fn make_socket_file(&mut self, host: &mut dyn Host, path: &[u8]) -> Outcome<InodeId> {
        let (mut disk, place) = self.locate(host, &Path::from_here(path), LastLink::Keep)?;
        check_free(&disk, &place, false)
            .map_err(|errno| if errno == Errno::EEXIST { Errno::EADDRINUSE } else { errno })?;
        let inode = disk.create(Content::Socket, 0o777 & !self.files.umask, place.entry.directory);
        disk.link(place.entry, inode);
        Ok(inode)
    }

    /// The file at the path of a Unix socket.
    pub(crate) fn find_socket_file(&mut self, host: &mut dyn Host, path: &[u8]) -> Outcome<InodeId> {
        Ok(self.find(host, &Path::from_here(path), LastLink::Follow)?.1)
    }
}

/// `symlink` and `symlinkat`.
pub(super) fn make_symlink(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let target = Some(call.path(0)?.text).filter(|target| !target.is_empty()).ok_or(Errno::ENOENT)?;
    let path = if call.number == Sysno::symlink { call.path(1)? } else { call.path_at(1)? };
    let (mut disk, place) = kernel.locate(call.host, &path, LastLink::Keep)?;
    check_free(&disk, &place, false)?;
    let inode = disk.create(Content::Symlink(target), 0o777, place.entry.directory);
    disk.link(place.entry, inode);
    Ok(0)
}

/// `readlink` and `readlinkat`.
pub(super) fn read_link(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [_, b, c, d, ..] = call.arguments;
    let (path, at, room) =
        if call.number == Sysno::readlink { (call.path(0)?, b, c) } else { (call.path_at(0)?, c, d) };
    let room = usize::try_from(room as i32).ok().filter(|&room| room > 0).ok_or(Errno::EINVAL)?;
    let target = if path.text == b"/proc/self/exe" && !kernel.files.runs_image {
        EXECUTABLE.into()
    } else if let Some((inode, [])) = kernel.through_descriptor(&path) {
        let disk = kernel.disk(call.host, &path.text)?;
        let ending: &[u8] = match disk[inode].links {
            0 => b" (deleted)",
            _ if inode == seedbed_machine::disk::InodeId::ROOT => b"/",
            _ => b"",
        };
        [&disk.path(inode), ending].concat()
    } else {
        let (disk, inode) = kernel.find(call.host, &path, LastLink::Inspect)?;
        let Content::Symlink(target) = &disk[inode].content else { return Err(Errno::EINVAL.into()) };
        target.clone()
    };
    let target: &[u8] = &target[..room.min(target.len())];
    call.memory.write(at, target)?;
    Ok(target.len() as u64)
}

/// `link` and `linkat`.
pub(super) fn link(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let (old, new, flags) = match call.number {
        Sysno::link => (call.path(0)?, call.path(1)?, 0),
        _ => (call.path_at(0)?, call.path_at(2)?, call.integers()[4]),
    };
    let (mut disk, inode) = match descriptor_in(&old, flags) {
        Some(descriptor) => {
            (kernel.disk(call.host, &new.text)?, kernel.inode_of(descriptor)?.ok_or(Errno::EXDEV)?)
        }
        None if flags & libc::AT_SYMLINK_FOLLOW == 0 => kernel.find(call.host, &old, LastLink::Inspect)?,
        None => kernel.find(call.host, &old, LastLink::Follow)?,
    };
    let place = kernel.locate_on(&mut disk, &new, LastLink::Keep)?;
    check_free(&disk, &place, false)?;
    check_one_file_system(&disk, inode, place.entry.directory)?;
    if is_directory(&disk, inode) {
        return Err(Errno::EPERM.into());
    }
    // Only a file that has never had a name can be given its first.
    if disk[inode].links == 0 && !disk[inode].name.is_empty() {
        return Err(Errno::ENOENT.into());
    }
    disk.link(place.entry, inode);
    Ok(0)
}

/// The descriptor that `linkat` is given in place of a path, which is how a file from `O_TMPFILE` gets its name.
fn descriptor_in(path: &Path, flags: i32) -> Option<u64> {
    if path.text.is_empty() && flags & libc::AT_EMPTY_PATH != 0 {
        return Some(path.start);
    }
    str::from_utf8(path.text.strip_prefix(b"/proc/self/fd/")?).ok()?.parse().ok()
}

/// `unlink`, `rmdir` and `unlinkat`.
pub(super) fn remove(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let (path, wants_directory) = match (call.number, call.integers()[2]) {
        (Sysno::unlinkat, flags @ (0 | libc::AT_REMOVEDIR)) => (call.path_at(0)?, flags != 0),
        (Sysno::unlinkat, _) => return Err(Errno::EINVAL.into()),
        (number, _) => (call.path(0)?, number == Sysno::rmdir),
    };
    let (mut disk, place) = kernel.locate(call.host, &path, LastLink::Keep)?;
    if !place.has_plain_name() {
        return Err(match (wants_directory, &place.entry.name[..]) {
            (false, _) => Errno::EISDIR.into(),
            (true, b".") => Errno::EINVAL.into(),
            (true, b"..") => Errno::ENOTEMPTY.into(),
            (true, _) => Errno::EBUSY.into(),
        });
    }
    let inode = place.existing(&disk)?;
    place.check_changeable(&disk)?;
    check_removable(&disk, inode, wants_directory)?;
    disk.unlink(place.entry);
    kernel.files.release_if_unused(&mut disk, inode);
    Ok(0)
}

/// Checks that the inode is of the kind that the call removes or replaces, and that it is not a directory with entries.
fn check_removable(tree: &Tree, inode: InodeId, wants_directory: bool) -> Result<(), Errno> {
    match (tree[inode].entries(), wants_directory) {
        (Some(_), false) => Err(Errno::EISDIR),
        (None, true) => Err(Errno::ENOTDIR),
        (Some(entries), true) if !entries.is_empty() => Err(Errno::ENOTEMPTY),
        _ => Ok(()),
    }
}

/// `rename`, `renameat` and `renameat2`. The checks come in Linux's order, which decides the error when several apply.
pub(super) fn rename(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let (old, new, flags) = match call.number {
        Sysno::rename => (call.path(0)?, call.path(1)?, 0),
        Sysno::renameat => (call.path_at(0)?, call.path_at(2)?, 0),
        _ => (call.path_at(0)?, call.path_at(2)?, call.arguments[4] as u32),
    };
    let (exchanges, may_replace) = (flags == libc::RENAME_EXCHANGE, flags != libc::RENAME_NOREPLACE);
    if flags != 0 && !exchanges && may_replace {
        return Err(Errno::EINVAL.into());
    }
    let (mut disk, from) = kernel.locate(call.host, &old, LastLink::Keep)?;
    let to = kernel.locate_on(&mut disk, &new, LastLink::Keep)?;
    check_one_file_system(&disk, from.entry.directory, to.entry.directory)?;
    if !from.has_plain_name() || !to.has_plain_name() && may_replace {
        return Err(Errno::EBUSY.into());
    }
    if !to.has_plain_name() || from.inode.is_some() && to.inode.is_some() && !may_replace {
        return Err(Errno::EEXIST.into());
    }
    let moved = from.inode.filter(|_| !exchanges || to.inode.is_some()).ok_or(Errno::ENOENT)?;
    if is_within(&disk, to.entry.directory, moved) {
        return Err(Errno::EINVAL.into());
    }
    if to.inode.is_some_and(|displaced| is_within(&disk, from.entry.directory, displaced)) {
        return Err(if exchanges { Errno::EINVAL } else { Errno::ENOTEMPTY }.into());
    }
    if exchanges {
        to.existing(&disk)?;
    }
    let moves_directory = is_directory(&disk, from.existing(&disk)?);
    if to.ends_in_slash && !exchanges && !moves_directory {
        return Err(Errno::ENOTDIR.into());
    }
    if to.inode == Some(moved) {
        return Ok(0);
    }
    from.check_changeable(&disk).and(to.check_changeable(&disk))?;
    let replaced = to.inode.filter(|_| !exchanges);
    replaced.map_or(Ok(()), |replaced| check_removable(&disk, replaced, moves_directory))?;
    if moves_directory && from.entry.directory != to.entry.directory {
        // Its `..` changes.
        check_permission(&disk, moved, WRITE)?;
    }
    disk.rename(from.entry, to.entry, exchanges);
    replaced.into_iter().for_each(|replaced| kernel.files.release_if_unused(&mut disk, replaced));
    Ok(0)
}

/// Whether `directory` is `ancestor` or lies below it.
fn is_within(tree: &Tree, directory: InodeId, ancestor: InodeId) -> bool {
    tree.upwards_from(directory).any(|inode| inode == ancestor)
}

fn check_one_file_system(tree: &Tree, one: InodeId, other: InodeId) -> Result<(), Errno> {
    (tree.file_system_of(one) == tree.file_system_of(other)).then_some(()).ok_or(Errno::EXDEV)
}
