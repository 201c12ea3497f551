//! Syncs, which suspend their thread until the simulator says that they have finished.
//!
//! As on Linux since 4.13, a failure is reported once through each open file that the inode had then, whichever of them
//! was being synced. `syncfs` reports the failures of all inodes in the same way.

use seedbed_machine::disk::{Content, Files as Disk, SyncScope};
use syscalls::{Errno, Sysno};

use super::sync_table::{Sync, Syncs};
use crate::calls::{Call, Outcome, refuse};
use crate::kernel::Kernel;
use crate::memory::Memory;
use crate::setup::Role;
use crate::state::object_id::ObjectId;
use crate::threads::table::Wait;

/// The tokens of these syncs start here, apart from those of the link's.
const FIRST_TOKEN: u64 = 1 << 32;

impl Kernel {
    /// Starts a sync of each scope, through the open file beside it, and suspends the thread. The call's handler must begin with
    /// [`resume_sync`](Self::resume_sync), which gives `result` if the sync succeeds.
    pub(super) fn start_file_sync(
        &mut self,
        disk: &mut Disk<'_>,
        scopes: &[(SyncScope, Option<ObjectId>)],
        result: u64,
    ) -> Outcome {
        if self.setup.role == Role::Scenario || self.is_early {
            return Ok(result);
        } else if self.setup.role == Role::Handlers {
            let remedy = "A handler cannot wait for the disk. Call `cx.sync`, which covers files too";
            return Err(refuse("synced a file in a handler", remedy));
        }
        let token = FIRST_TOKEN + self.files.syncs.started;
        self.files.syncs.started += 1;
        let reporter = |&(scope, id): &(SyncScope, Option<ObjectId>)| {
            let file = self.file(id?);
            let inode = (scope != SyncScope::Disk).then_some(file.inode);
            // A directory has no pages to give up on.
            inode.is_none_or(|inode| disk[inode].pages().is_some()).then(|| (inode, file.reported.clone()))
        };
        let reporters = scopes.iter().filter_map(reporter).collect();
        self.files.syncs.awaited.insert(token, Sync { result: Ok(result), parts: scopes.len(), reporters });
        scopes.iter().for_each(|&(scope, _)| disk.sync(scope, token));
        *self.threads.progress() = Some(token);
        Err(self.threads.block(Wait::Sync, None))
    }

    /// The outcome of a call that is being repeated because it waits for a sync.
    pub(super) fn resume_sync(&mut self, memory: &mut dyn Memory) -> Option<Outcome> {
        let (token, awaited) = ((*self.threads.progress())?, &mut self.files.syncs.awaited);
        if awaited.get(&token)?.parts > 0 {
            return Some(Err(self.threads.block(Wait::Sync, None)));
        }
        let Sync { mut result, reporters, .. } = awaited.remove(&token)?;
        for (inode, reported) in reporters {
            if self.files.syncs.take_failure(inode, &reported) {
                result = Err(Errno::EIO);
            }
        }
        Some(result.or_else(|errno| self.files.mappings.watch(memory).and(Err(errno))).map_err(Into::into))
    }

    /// The token of each part of a file call's sync that is under way.
    pub(crate) fn unfinished_file_syncs(&self) -> impl Iterator<Item = u64> {
        self.files.syncs.awaited.iter().flat_map(|(&token, sync)| std::iter::repeat_n(token, sync.parts))
    }

    /// Takes the end of a sync, and says whether it was one of a file call's.
    pub(crate) fn end_file_sync(&mut self, token: u64, has_failed: bool) -> bool {
        let Syncs { awaited, failures, latest_failures, .. } = &mut self.files.syncs;
        let Some(sync) = awaited.get_mut(&token) else { return false };
        sync.parts -= 1;
        if has_failed {
            sync.result = Err(Errno::EIO);
            for inode in sync.reporters.iter().filter_map(|(inode, _)| *inode) {
                *failures += 1;
                latest_failures.insert(inode, *failures);
            }
        }
        self.threads.wake_all(Wait::Sync);
        true
    }
}

/// `fsync`, `fdatasync`, `syncfs` and `sync`.
pub(super) fn sync(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    if let Some(outcome) = kernel.resume_sync(call.memory) {
        return outcome;
    }
    let file = (call.number != Sysno::sync)
        .then(|| kernel.open_file(call.arguments[0], Errno::EINVAL))
        .transpose()?;
    let inode = file.filter(|_| call.number != Sysno::syncfs).map(|(_, inode)| inode);
    let mut disk = kernel.disk(call.host, b"")?;
    if inode.is_some_and(|inode| matches!(disk[inode].content, Content::Device(_))) {
        return Err(Errno::EINVAL.into());
    }
    kernel.files.mappings.collect_all(&mut disk, call.memory)?;
    let scope = inode.map_or(SyncScope::Disk, SyncScope::Inode);
    kernel.start_file_sync(&mut disk, &[(scope, file.map(|(id, _)| id))], 0)
}
