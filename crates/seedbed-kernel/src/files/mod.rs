//! A node's files: Linux's calls, over the disk that the simulator keeps for the node.
//!
//! The disk knows inodes and what a crash keeps. This module adds what ends with the process: paths, open files, locks
//! and mappings. Everything belongs to the one user that runs the node. `docs/internals/disk.md` lists where it differs from ext4.

mod data;
mod directories;
mod images;
mod lock_table;
mod locks;
mod mappings;
mod names;
mod open;
mod paths;
mod private_mappings;
mod sendfile;
pub(crate) mod state;
mod status;
mod sync_table;
mod syncs;

use seedbed_machine::disk::{Files as Disk, InodeId};
use syscalls::{Errno, Sysno};

pub(crate) use data::{buffers_and_offset, read, read_at, write, write_at};
pub use images::MappedFile;
pub(crate) use state::OpenFile;

use crate::calls::{Call, Host, Outcome, refuse};
use crate::descriptors::Object;
use crate::kernel::{Handler, Kernel};
use crate::setup::Role;
use crate::state::object_id::ObjectId;

pub(crate) const CALLS: &[(Sysno, Handler)] = &[
    (Sysno::open, open::open),
    (Sysno::openat, open::open),
    (Sysno::creat, open::open),
    (Sysno::umask, open::umask),
    (Sysno::pread64, data::read_at),
    (Sysno::preadv, data::read_at),
    (Sysno::pwrite64, data::write_at),
    (Sysno::pwritev, data::write_at),
    (Sysno::lseek, data::seek),
    (Sysno::truncate, data::truncate),
    (Sysno::ftruncate, data::truncate),
    (Sysno::fallocate, data::allocate),
    (Sysno::copy_file_range, data::copy),
    (Sysno::fadvise64, data::advise),
    (Sysno::readahead, data::advise),
    // This only starts writing, and promises nothing about a crash.
    (Sysno::sync_file_range, data::advise),
    (Sysno::fsync, syncs::sync),
    (Sysno::fdatasync, syncs::sync),
    (Sysno::syncfs, syncs::sync),
    (Sysno::sync, syncs::sync),
    (Sysno::flock, locks::flock),
    (Sysno::mmap, mappings::map),
    (Sysno::munmap, mappings::unmap),
    (Sysno::mremap, mappings::remap),
    (Sysno::mprotect, mappings::protect),
    (Sysno::madvise, mappings::advise),
    (Sysno::msync, mappings::sync),
    (Sysno::mkdir, names::make_directory),
    (Sysno::mkdirat, names::make_directory),
    (Sysno::symlink, names::make_symlink),
    (Sysno::symlinkat, names::make_symlink),
    (Sysno::link, names::link),
    (Sysno::linkat, names::link),
    (Sysno::unlink, names::remove),
    (Sysno::unlinkat, names::remove),
    (Sysno::rmdir, names::remove),
    (Sysno::rename, names::rename),
    (Sysno::renameat, names::rename),
    (Sysno::renameat2, names::rename),
    (Sysno::readlink, names::read_link),
    (Sysno::readlinkat, names::read_link),
    (Sysno::getdents64, directories::list),
    (Sysno::chdir, directories::change),
    (Sysno::fchdir, directories::change),
    (Sysno::getcwd, directories::current),
    (Sysno::stat, status::stat),
    (Sysno::lstat, status::stat),
    (Sysno::fstat, status::stat),
    (Sysno::newfstatat, status::stat),
    (Sysno::statx, status::statx),
    (Sysno::statfs, status::statfs),
    (Sysno::fstatfs, status::statfs),
    (Sysno::access, status::access),
    (Sysno::faccessat, status::access),
    (Sysno::faccessat2, status::access),
    (Sysno::chmod, status::set_mode),
    (Sysno::fchmod, status::set_mode),
    (Sysno::fchmodat, status::set_mode),
    (Sysno::chown, status::set_owner),
    (Sysno::lchown, status::set_owner),
    (Sysno::fchown, status::set_owner),
    (Sysno::fchownat, status::set_owner),
    (Sysno::utimensat, status::set_times),
    (Sysno::sendfile, sendfile::sendfile),
    // Callers of these fall back on the calls above, as they must on an older kernel or another file system.
    (Sysno::openat2, |_, _| Err(Errno::ENOSYS.into())),
    (Sysno::fchmodat2, |_, _| Err(Errno::ENOSYS.into())),
    (Sysno::splice, |_, _| Err(Errno::EINVAL.into())),
    (Sysno::getxattr, unsupported),
    (Sysno::lgetxattr, unsupported),
    (Sysno::fgetxattr, unsupported),
    (Sysno::setxattr, unsupported),
    (Sysno::lsetxattr, unsupported),
    (Sysno::fsetxattr, unsupported),
    (Sysno::listxattr, unsupported),
    (Sysno::llistxattr, unsupported),
    (Sysno::flistxattr, unsupported),
];

fn unsupported(_: &mut Kernel, _: &mut Call<'_>) -> Outcome {
    Err(Errno::EOPNOTSUPP.into())
}

impl Kernel {
    /// Whether the code that makes the calls can use files.
    fn has_disk(&self, host: &dyn Host) -> bool {
        (self.setup.role != Role::Scenario || host.is_starting()) && host.guards_files()
    }

    /// The node's disk, for a call that names `path` if that is not empty. The scenario keeps only the files that its
    /// constructors have left open.
    fn disk<'a>(&mut self, host: &'a mut dyn Host, path: &[u8]) -> Outcome<Disk<'a>> {
        let may_use = self.has_disk(host) || path.is_empty() && self.files.holds_any();
        let path = || String::from_utf8_lossy(path).into_owned();
        if self.setup.role != Role::Scenario && !host.guards_files() {
            let remedy = "Files are simulated only where system calls can be trapped, since the C library could \
                          otherwise reach real ones. Run on Linux 5.11 or later, outside any sandbox that forbids \
                          `prctl(PR_SET_SYSCALL_USER_DISPATCH)`";
            return Err(refuse(
                "used a file on a host that cannot guard real files",
                format!("{}. {remedy}", path()),
            ));
        }
        let mut disk = host
            .files(self.calendar())
            .filter(|_| may_use)
            .ok_or_else(|| refuse("used a real file", path()))?;
        for inode in std::mem::take(&mut self.files.unheld) {
            self.files.release_if_unused(&mut disk, inode);
        }
        Ok(disk)
    }

    /// The open file behind a descriptor. If the descriptor is of another kind, the error is `otherwise`.
    fn open_file(&mut self, descriptor: u64, otherwise: Errno) -> Result<(ObjectId, InodeId), Errno> {
        let id = self.descriptors.id(descriptor)?;
        match &self.descriptors[id].object {
            Object::File(_) if self.descriptors[id].flags & libc::O_PATH != 0 => Err(Errno::EBADF),
            Object::File(file) => Ok((id, file.inode)),
            _ => Err(otherwise),
        }
    }

    fn file(&mut self, id: ObjectId) -> &mut OpenFile {
        let Object::File(file) = &mut self.descriptors[id].object else {
            unreachable!("the object is a file")
        };
        file
    }
}

/// The commands of `fcntl` and `ioctl` that only files have.
pub(crate) fn control(kernel: &mut Kernel, call: &mut Call<'_>, id: ObjectId) -> Outcome {
    let [_, command, at, ..] = call.arguments;
    match (call.number, command as u32 as u64) {
        (Sysno::fcntl, _) => locks::fcntl(kernel, call),
        (_, libc::FIONREAD) => {
            let OpenFile { inode, offset, .. } = *kernel.file(id);
            let length = kernel.disk(call.host, b"")?[inode].pages().ok_or(Errno::ENOTTY)?.length();
            call.memory.put(at, &(length.wrapping_sub(offset) as i32))?;
            Ok(0)
        }
        (_, libc::FICLONE | libc::FICLONERANGE) => Err(Errno::EOPNOTSUPP.into()),
        _ => Err(Errno::ENOTTY.into()),
    }
}

/// Takes a file whose last descriptor has been closed.
pub(crate) fn closed(kernel: &mut Kernel, id: ObjectId, file: OpenFile) {
    kernel.release_locks(id, file.inode);
    kernel.files.let_go(file.inode);
}
