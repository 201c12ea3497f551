//! Advisory locks: those of `flock`, and the two kinds that `fcntl` puts on ranges of bytes.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use seedbed_machine::disk::{InodeId, Pages};
use syscalls::Errno;

use super::lock_table::{Lock, Owner};
use crate::calls::{Call, Outcome, refuse};
use crate::kernel::Kernel;
use crate::state::object_id::ObjectId;
use crate::threads::table::Wait;

/// The end of a range that reaches past any length that the file may get.
const ENDLESS: u64 = 1 << 63;

/// `struct flock`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Request {
    kind: i16,
    whence: i16,
    padding: u32,
    start: i64,
    length: i64,
    process: i32,
    more_padding: u32,
}

impl Kernel {
    fn lock(&mut self, wanted: Lock, waits: bool) -> Outcome {
        if self.files.locks.obstacle(&wanted).is_some() {
            return Err(if waits {
                self.threads.block(Wait::Descriptors, None)
            } else {
                Errno::EAGAIN.into()
            });
        }
        self.unlock(&wanted);
        self.files.locks.0.push(wanted);
        Ok(0)
    }

    fn unlock(&mut self, lock: &Lock) {
        let is_held = |held: &Lock| held.owner == lock.owner && held.overlaps(lock);
        if self.files.locks.0.iter().any(is_held) {
            self.files.locks.unlock(lock);
            self.threads.wake_all(Wait::Descriptors);
        }
    }

    /// Drops the process's locks on the file behind a descriptor that is being closed, whichever descriptor took them.
    pub(crate) fn release_process_locks(&mut self, descriptor: u64) {
        if let Ok((_, inode)) = self.open_file(descriptor, Errno::EBADF) {
            self.unlock(&Lock { inode, owner: Owner::Process, range: 0..ENDLESS, is_exclusive: false });
        }
    }

    /// Drops the locks of a file that has been closed.
    pub(super) fn release_locks(&mut self, id: ObjectId, inode: InodeId) {
        for owner in [Owner::WholeFile(id), Owner::OpenFile(id)] {
            self.unlock(&Lock { inode, owner, range: 0..ENDLESS, is_exclusive: false });
        }
    }
}

pub(super) fn flock(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let operation = call.integers()[1];
    let (id, inode) = kernel.open_file(call.arguments[0], Errno::EINVAL)?;
    let kind = operation & !libc::LOCK_NB;
    if ![libc::LOCK_SH, libc::LOCK_EX, libc::LOCK_UN].contains(&kind) {
        return Err(Errno::EINVAL.into());
    }
    let lock =
        Lock { inode, owner: Owner::WholeFile(id), range: 0..ENDLESS, is_exclusive: kind == libc::LOCK_EX };
    // Changing a lock gives up the old one, even if the new one cannot be had.
    kernel.unlock(&lock);
    if kind == libc::LOCK_UN { Ok(0) } else { kernel.lock(lock, operation & libc::LOCK_NB == 0) }
}

/// The commands of `fcntl` that only files have.
pub(super) fn fcntl(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    use libc::{F_GETLK, F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW, F_SETLK, F_SETLKW};
    let (command, at) = (call.integers()[1], call.arguments[2]);
    let (id, inode) = kernel.open_file(call.arguments[0], Errno::EINVAL)?;
    let owner = match command {
        F_GETLK | F_SETLK | F_SETLKW => Owner::Process,
        F_OFD_GETLK | F_OFD_SETLK | F_OFD_SETLKW => Owner::OpenFile(id),
        _ => return Err(refuse("used an `fcntl` command that is not simulated", command.to_string())),
    };
    let request: Request = call.memory.get(at)?;
    let base = match i32::from(request.whence) {
        libc::SEEK_SET => 0,
        libc::SEEK_CUR => kernel.file(id).offset,
        libc::SEEK_END => kernel.disk(call.host, b"")?[inode].pages().map_or(0, Pages::length),
        _ => return Err(Errno::EINVAL.into()),
    };
    let kind = i32::from(request.kind);
    let lock = Lock {
        inode,
        owner,
        range: request.range(base).ok_or(Errno::EINVAL)?,
        is_exclusive: kind == libc::F_WRLCK,
    };
    let description = &kernel.descriptors[id];
    match (command, kind) {
        (F_GETLK | F_OFD_GETLK, libc::F_RDLCK | libc::F_WRLCK) => {
            let answer = match kernel.files.locks.obstacle(&lock) {
                Some(held) => Request::describing(held, kernel.process_id()),
                None => Request { kind: libc::F_UNLCK as i16, ..request },
            };
            call.memory.put(at, &answer)?;
            Ok(0)
        }
        (F_GETLK | F_OFD_GETLK, _) => Err(Errno::EINVAL.into()),
        (_, libc::F_UNLCK) => {
            kernel.unlock(&lock);
            Ok(0)
        }
        (_, libc::F_RDLCK) if !description.can_read() => Err(Errno::EBADF.into()),
        (_, libc::F_WRLCK) if !description.can_write() => Err(Errno::EBADF.into()),
        (_, libc::F_RDLCK | libc::F_WRLCK) => kernel.lock(lock, matches!(command, F_SETLKW | F_OFD_SETLKW)),
        _ => Err(Errno::EINVAL.into()),
    }
}

impl Request {
    /// The bytes that it names, if its start counts from `base`. A negative length reaches back.
    fn range(&self, base: u64) -> Option<Range<u64>> {
        let start = base.checked_add_signed(self.start)?;
        let other_end = if self.length == 0 { ENDLESS } else { start.checked_add_signed(self.length)? };
        Some(start.min(other_end)..start.max(other_end))
    }

    fn describing(lock: &Lock, process_id: u64) -> Self {
        let Range { start, end } = lock.range;
        Self {
            kind: if lock.is_exclusive { libc::F_WRLCK } else { libc::F_RDLCK } as i16,
            start: start as i64,
            length: if end == ENDLESS { 0 } else { (end - start) as i64 },
            process: if lock.owner == Owner::Process { process_id as i32 } else { -1 },
            ..Self::zeroed()
        }
    }
}
