//! Opening and creating files.

use libc::{O_CREAT, O_DIRECTORY, O_EXCL, O_NOFOLLOW, O_PATH, O_RDONLY, O_TMPFILE, O_TRUNC, O_WRONLY};
use seedbed_machine::disk::{Attribute, Content, Files as Disk, InodeId, Pages};
use syscalls::{Errno, Sysno};

use super::paths::{LastLink, Path, READ, WRITE, check_permission, is_directory};
use super::state::OpenFile;
use crate::calls::{Call, Outcome};
use crate::descriptors::{Object, Stream};
use crate::kernel::Kernel;

/// Linux sets this on every file, although the C library defines it as zero.
const O_LARGEFILE: i32 = 0o100_000;
/// The flags that matter only while a file is being opened.
const OPENING_FLAGS: i32 = O_CREAT | O_EXCL | O_TRUNC | libc::O_NOCTTY;
/// The only flags that count beside `O_PATH`.
const PATH_FLAGS: i32 = O_PATH | O_DIRECTORY | O_NOFOLLOW | libc::O_CLOEXEC;
pub(super) const PERMISSION_BITS: u32 = 0o7777;
const MAPS: &[u8] = b"/proc/self/maps";

/// The devices that need no disk. `/dev/zero` is an ordinary open file.
fn device(path: &[u8]) -> Option<Object> {
    match path {
        b"/dev/null" | b"/dev/stdin" => Some(Object::Null),
        b"/dev/random" | b"/dev/urandom" => Some(Object::Random),
        b"/dev/stdout" => Some(Object::Output(Stream::Output)),
        b"/dev/stderr" => Some(Object::Output(Stream::Error)),
        _ => None,
    }
}

/// The descriptor that a path names, if it is one of the first three.
fn standard_descriptor(path: &[u8]) -> Option<u64> {
    match path {
        b"/dev/stdin" | b"/dev/fd/0" | b"/proc/self/fd/0" => Some(0),
        b"/dev/stdout" | b"/dev/fd/1" | b"/proc/self/fd/1" => Some(1),
        b"/dev/stderr" | b"/dev/fd/2" | b"/proc/self/fd/2" => Some(2),
        _ => None,
    }
}

/// `open`, `openat` and `creat`.
pub(super) fn open(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [_, b, c, d, ..] = call.integers();
    let (path, flags, mode) = match call.number {
        Sysno::open => (call.path(0)?, b, c),
        Sysno::creat => (call.path(0)?, O_CREAT | O_WRONLY | O_TRUNC, b),
        _ => (call.path_at(0)?, c, d),
    };
    let flags = if flags & O_PATH == 0 { flags | O_LARGEFILE } else { flags & PATH_FLAGS };
    let mode = mode as u32 & PERMISSION_BITS & !kernel.files.umask;
    if kernel.files.runs_image
        && let Some(descriptor) = standard_descriptor(&path.text)
    {
        return Ok(kernel.descriptors.duplicate(descriptor, 0, flags & libc::O_CLOEXEC != 0)?);
    }
    if path.text == MAPS
        && let Some(maps) = call.memory.maps()
    {
        let mut disk = kernel.disk(call.host, MAPS)?;
        kernel.set_system_file(&mut disk, MAPS, maps.as_bytes());
    }
    let object = match device(&path.text) {
        Some(device) => device,
        None => open_on_disk(kernel, call, &path, flags, mode)?,
    };
    let inode = if let Object::File(file) = &object { Some(file.inode) } else { None };
    let descriptor = kernel.descriptors.open(object, flags & !OPENING_FLAGS)?;
    inode.into_iter().for_each(|inode| kernel.files.hold(inode));
    Ok(descriptor)
}

fn open_on_disk(
    kernel: &mut Kernel,
    call: &mut Call<'_>,
    path: &Path,
    flags: i32,
    mode: u32,
) -> Outcome<Object> {
    let has = |wanted| flags & wanted == wanted;
    let reported = kernel.files.syncs.reported_so_far();
    let as_file = |inode| Object::File(OpenFile { inode, offset: 0, listing: Vec::new(), reported });
    if has(O_CREAT | O_DIRECTORY) || has(O_TMPFILE) && flags & libc::O_ACCMODE == O_RDONLY {
        return Err(Errno::EINVAL.into());
    }
    let (mut disk, inode) = if has(O_CREAT) {
        let last_link = if has(O_NOFOLLOW) || has(O_EXCL) { LastLink::Keep } else { LastLink::Create };
        let (mut disk, place) = kernel.locate(call.host, path, last_link)?;
        match place.inode {
            _ if place.ends_in_slash && place.has_plain_name() => return Err(Errno::EISDIR.into()),
            Some(_) if has(O_EXCL) => return Err(Errno::EEXIST.into()),
            Some(inode) => (disk, inode),
            None => {
                place.check_changeable(&disk)?;
                let inode = disk.create(Content::File(Pages::default()), mode, place.entry.directory);
                disk.link(place.entry, inode);
                return Ok(as_file(inode));
            }
        }
    } else {
        kernel.find(call.host, path, if has(O_NOFOLLOW) { LastLink::Inspect } else { LastLink::Follow })?
    };
    if has(O_DIRECTORY) && !is_directory(&disk, inode) {
        return Err(Errno::ENOTDIR.into());
    }
    if has(O_TMPFILE) {
        check_permission(&disk, inode, WRITE)?;
        let file = disk.create(Content::File(Pages::default()), mode, inode);
        // The disk looks for files to free only as operations are made.
        kernel.set_attribute(&mut disk, call.memory, file, Attribute::Mode(mode))?;
        return Ok(as_file(file));
    }
    if !has(O_PATH) {
        check_access(&disk, inode, flags)?;
    }
    match &disk[inode].content {
        Content::Device(_) => Ok(device(&disk.path(inode)).unwrap_or(as_file(inode))),
        Content::File(_) if has(O_TRUNC) => {
            kernel.set_attribute(&mut disk, call.memory, inode, Attribute::Length(0))?;
            Ok(as_file(inode))
        }
        _ => Ok(as_file(inode)),
    }
}

/// Checks that an existing inode may be opened with these flags.
fn check_access(disk: &Disk<'_>, inode: InodeId, flags: i32) -> Result<(), Errno> {
    let reads = flags & libc::O_ACCMODE != O_WRONLY;
    let writes = flags & libc::O_ACCMODE != O_RDONLY || flags & O_TRUNC != 0;
    match disk[inode].content {
        Content::Symlink(_) => Err(Errno::ELOOP),
        Content::Socket => Err(Errno::ENXIO),
        Content::Directory(_) if writes || flags & O_CREAT != 0 => Err(Errno::EISDIR),
        _ => check_permission(disk, inode, if reads { READ } else { 0 } | if writes { WRITE } else { 0 }),
    }
}

pub(super) fn umask(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    Ok(std::mem::replace(&mut kernel.files.umask, call.arguments[0] as u32 & 0o777).into())
}
