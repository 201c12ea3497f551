//! Reading and changing what an inode records about itself.

use std::time::Duration;

use bytemuck::{Pod, Zeroable};
use seedbed_machine::disk::{Attribute, Content, Files as Disk, InodeId, PAGE, Tree};
use syscalls::{Errno, Sysno};

use super::open::PERMISSION_BITS;
use super::paths::{LastLink, NAME_MAX, Path, check_permission, is_directory};
use crate::abi::Timespec;
use crate::calls::{Call, Outcome, refuse};
use crate::descriptors::Object;
use crate::kernel::Kernel;
use crate::process::identity::USER_ID;

/// The major and minor numbers of the disk.
const DEVICE: [u32; 2] = [8, 1];
/// The major number of `/dev/null` and its like.
const MEMORY_DEVICES: u32 = 1;
/// The size that the disk reports. What limits a node's files is the attempt's memory.
const CAPACITY: u64 = 256 << 30;
const INODES: u64 = 16 << 20;

/// What `stat` and `statx` both report.
#[derive(Default)]
struct Status {
    inode: u64,
    mode: u32,
    links: u32,
    length: u64,
    space: u64,
    /// The major and minor numbers, if it is a device.
    device: [u32; 2],
    accessed: Duration,
    modified: Duration,
    changed: Duration,
    created: Duration,
}

/// `struct stat`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Stat {
    device: u64,
    inode: u64,
    links: u64,
    mode: u32,
    owner: [u32; 2],
    padding: u32,
    represented_device: u64,
    length: u64,
    block_size: u64,
    sectors: u64,
    /// Accessed, modified and changed.
    times: [Timespec; 3],
    unused: [u64; 3],
}

/// `struct statx`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Statx {
    mask: u32,
    block_size: u32,
    attributes: u64,
    links: u32,
    owner: [u32; 2],
    mode: u32,
    inode: u64,
    length: u64,
    sectors: u64,
    attributes_mask: u64,
    /// Accessed, created, changed and modified.
    times: [Timespec; 4],
    represented_device: [u32; 2],
    device: [u32; 2],
    unused: [u64; 14],
}

/// `struct statfs`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Statfs {
    kind: i64,
    block_size: u64,
    blocks: u64,
    free_blocks: u64,
    available_blocks: u64,
    inodes: u64,
    free_inodes: u64,
    id: u64,
    name_max: u64,
    fragment_size: u64,
    flags: u64,
    unused: [u64; 4],
}

/// The bits of a mode that tell the kind of file.
pub(super) fn kind(content: &Content) -> u32 {
    match content {
        Content::File(_) => libc::S_IFREG,
        Content::Directory(_) => libc::S_IFDIR,
        Content::Symlink(_) => libc::S_IFLNK,
        Content::Device(_) => libc::S_IFCHR,
        Content::Socket => libc::S_IFSOCK,
    }
}

impl Status {
    fn of_inode(tree: &Tree, id: InodeId) -> Self {
        let inode = &tree[id];
        let mut status = Self {
            inode: id.0,
            mode: kind(&inode.content) | inode.mode,
            links: inode.links,
            accessed: inode.accessed,
            modified: inode.modified,
            changed: inode.changed,
            created: inode.created,
            ..Self::default()
        };
        match &inode.content {
            Content::File(pages) => (status.length, status.space) = (pages.length(), pages.space()),
            Content::Symlink(target) => status.length = target.len() as u64,
            Content::Device(minor) => status.device = [MEMORY_DEVICES, *minor],
            Content::Socket => {}
            Content::Directory(entries) => {
                // Its own `.` and the `..` of each directory in it are links too.
                let subdirectories = entries.values().filter(|&&entry| is_directory(tree, entry)).count();
                status.links *= 2 + subdirectories as u32;
                (status.length, status.space) = (PAGE, PAGE);
            }
        }
        status
    }

    /// The status of a descriptor that is not a file on the disk.
    fn of_descriptor(kernel: &Kernel, descriptor: u64) -> Result<Self, Errno> {
        let id = kernel.descriptors.id(descriptor)?;
        let description = &kernel.descriptors[id];
        let (mode, device) = match description.object {
            Object::Null => (libc::S_IFCHR | 0o666, [MEMORY_DEVICES, 3]),
            Object::Random => (libc::S_IFCHR | 0o666, [MEMORY_DEVICES, 9]),
            Object::Output(_) => (libc::S_IFIFO | 0o600, [0; 2]),
            // Each end of a pipe goes one way, and a Unix socket goes both.
            Object::Channel(_) if description.can_read() != description.can_write() => {
                (libc::S_IFIFO | 0o600, [0; 2])
            }
            Object::Channel(_) | Object::Inet(_) | Object::Netlink(_) => (libc::S_IFSOCK | 0o777, [0; 2]),
            _ => (0o600, [0; 2]),
        };
        Ok(Self { inode: u64::from(u32::MAX) - id.index() as u64, mode, links: 1, device, ..Self::default() })
    }
}

/// What a call is about: a path, or with an empty path and `AT_EMPTY_PATH`, a descriptor.
struct Subject {
    path: Path,
    flags: i32,
}

impl Subject {
    fn descriptor(descriptor: u64) -> Self {
        Self { path: Path { start: descriptor, text: Vec::new() }, flags: libc::AT_EMPTY_PATH }
    }

    /// The subject of a call that has no `at` in its name.
    fn first_path(call: &Call<'_>, flags: i32) -> Result<Self, Errno> {
        Ok(Self { path: call.path(0)?, flags })
    }

    /// The subject of a call whose first two arguments are a descriptor and a path.
    fn first_path_at(call: &Call<'_>, flags: i32) -> Result<Self, Errno> {
        match call.arguments {
            [descriptor, 0, ..] if flags & libc::AT_EMPTY_PATH != 0 => Ok(Self::descriptor(descriptor)),
            _ => Ok(Self { path: call.path_at(0)?, flags }),
        }
    }

    /// The disk and the inode, unless the subject is a descriptor that has none.
    fn find<'a>(&self, kernel: &mut Kernel, call: &'a mut Call<'_>) -> Outcome<Option<(Disk<'a>, InodeId)>> {
        if !self.path.text.is_empty() || self.flags & libc::AT_EMPTY_PATH == 0 {
            return kernel.find(call.host, &self.path, LastLink::from_flags(self.flags)).map(Some);
        }
        let Some(inode) = kernel.inode_of(self.path.start)? else { return Ok(None) };
        Ok(Some((kernel.disk(call.host, b"")?, inode)))
    }

    fn status(&self, kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome<Status> {
        match self.find(kernel, call)? {
            Some((disk, inode)) => Ok(Status::of_inode(&disk, inode)),
            None => Ok(Status::of_descriptor(kernel, self.path.start)?),
        }
    }
}

/// `stat`, `lstat`, `fstat` and `newfstatat`.
pub(super) fn stat(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [a, b, c, d, ..] = call.arguments;
    let (subject, at) = match call.number {
        Sysno::stat => (Subject::first_path(call, 0)?, b),
        Sysno::lstat => (Subject::first_path(call, libc::AT_SYMLINK_NOFOLLOW)?, b),
        Sysno::fstat => (Subject::descriptor(a), b),
        _ => (Subject::first_path_at(call, d as i32)?, c),
    };
    let status = subject.status(kernel, call)?;
    let stat = Stat {
        device: libc::makedev(DEVICE[0], DEVICE[1]),
        inode: status.inode,
        links: status.links.into(),
        mode: status.mode,
        owner: [USER_ID; 2],
        represented_device: libc::makedev(status.device[0], status.device[1]),
        length: status.length,
        block_size: PAGE,
        sectors: status.space / 512,
        times: [status.accessed, status.modified, status.changed].map(Timespec::from),
        ..Stat::zeroed()
    };
    call.memory.put(at, &stat)?;
    Ok(0)
}

pub(super) fn statx(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let status = Subject::first_path_at(call, call.integers()[2])?.status(kernel, call)?;
    let statx = Statx {
        mask: libc::STATX_BASIC_STATS | libc::STATX_BTIME,
        block_size: PAGE as u32,
        links: status.links,
        owner: [USER_ID; 2],
        mode: status.mode,
        inode: status.inode,
        length: status.length,
        sectors: status.space / 512,
        times: [status.accessed, status.created, status.changed, status.modified].map(Timespec::from),
        represented_device: status.device,
        device: DEVICE,
        ..Statx::zeroed()
    };
    call.memory.put(call.arguments[4], &statx)?;
    Ok(0)
}

/// `statfs` and `fstatfs`.
pub(super) fn statfs(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    /// Tells the C library that the other flags are filled in.
    const ST_VALID: u64 = 0x20;
    let [descriptor, at, ..] = call.arguments;
    let subject = if call.number == Sysno::statfs {
        Subject::first_path(call, 0)?
    } else {
        Subject::descriptor(descriptor)
    };
    let (disk, inode) = subject.find(kernel, call)?.ok_or(Errno::ENOSYS)?;
    let (inodes, used) = disk.usage();
    let free_blocks = if disk.is_full(inode) { 0 } else { CAPACITY.saturating_sub(used) / PAGE };
    let statfs = Statfs {
        kind: libc::EXT4_SUPER_MAGIC,
        block_size: PAGE,
        blocks: CAPACITY / PAGE,
        free_blocks,
        available_blocks: free_blocks,
        inodes: INODES,
        free_inodes: INODES.saturating_sub(inodes),
        name_max: NAME_MAX as u64,
        fragment_size: PAGE,
        flags: ST_VALID | libc::ST_NOATIME,
        ..Statfs::zeroed()
    };
    call.memory.put(at, &statfs)?;
    Ok(0)
}

/// `access`, `faccessat` and `faccessat2`.
pub(super) fn access(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [_, b, c, d, ..] = call.integers();
    let (subject, wanted) = match call.number {
        Sysno::access => (Subject::first_path(call, 0)?, b),
        Sysno::faccessat => (Subject::first_path_at(call, 0)?, c),
        _ => (Subject::first_path_at(call, d)?, c),
    };
    if wanted & !(libc::R_OK | libc::W_OK | libc::X_OK) != 0 {
        return Err(Errno::EINVAL.into());
    }
    if let Some((disk, inode)) = subject.find(kernel, call)? {
        check_permission(&disk, inode, (wanted as u32) << 6)?;
    }
    Ok(0)
}

/// Changes an attribute that needs no space. A descriptor that has no inode ignores the change.
fn set(
    kernel: &mut Kernel,
    call: &mut Call<'_>,
    subject: &Subject,
    attribute: impl FnOnce(&Status) -> Attribute,
) -> Outcome {
    if let Some((mut disk, inode)) = subject.find(kernel, call)? {
        let attribute = attribute(&Status::of_inode(&disk, inode));
        disk.set(inode, attribute).or(Err(Errno::ENOSPC))?;
    }
    Ok(0)
}

/// `chmod`, `fchmod` and `fchmodat`.
pub(super) fn set_mode(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [a, b, c, ..] = call.arguments;
    let (subject, mode) = match call.number {
        Sysno::chmod => (Subject::first_path(call, 0)?, b),
        Sysno::fchmod => (Subject::descriptor(a), b),
        _ => (Subject::first_path_at(call, 0)?, c),
    };
    set(kernel, call, &subject, |_| Attribute::Mode(mode as u32 & PERMISSION_BITS))
}

/// `chown`, `lchown`, `fchown` and `fchownat`. Only root could give a file away.
pub(super) fn set_owner(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [a, b, c, d, e, _] = call.integers();
    let (subject, ids) = match call.number {
        Sysno::chown => (Subject::first_path(call, 0)?, [b, c]),
        Sysno::lchown => (Subject::first_path(call, libc::AT_SYMLINK_NOFOLLOW)?, [b, c]),
        Sysno::fchown => (Subject::descriptor(a as u64), [b, c]),
        _ => (Subject::first_path_at(call, e)?, [c, d]),
    };
    subject.find(kernel, call)?;
    if ids.iter().all(|id| [-1, USER_ID as i32].contains(id)) { Ok(0) } else { Err(Errno::EPERM.into()) }
}

/// `utimensat`.
pub(super) fn set_times(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [descriptor, path, times, flags, ..] = call.arguments;
    let subject =
        if path == 0 { Subject::descriptor(descriptor) } else { Subject::first_path_at(call, flags as i32)? };
    let now = Timespec { seconds: 0, nanoseconds: libc::UTIME_NOW };
    let [accessed, modified] =
        call.memory.get_if_given(times)?.unwrap_or([now; 2]).map(|time| match time.nanoseconds {
            libc::UTIME_OMIT => Ok(None),
            libc::UTIME_NOW => Ok(Some(kernel.calendar())),
            0..1_000_000_000 if time.seconds < 0 => {
                Err(refuse("made a system call that is not simulated", "utimensat with a time before 1970"))
            }
            _ => Ok(Some(time.duration()?)),
        });
    let (accessed, modified) = (accessed?, modified?);
    set(kernel, call, &subject, |status| Attribute::Times {
        accessed: accessed.unwrap_or(status.accessed),
        modified: modified.unwrap_or(status.modified),
    })
}
