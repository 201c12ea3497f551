//! Syncs, which suspend their thread until the simulator says that they have finished.

use std::collections::BTreeMap;

use seedbed_sim::disk::{Content, Files as Disk, SyncScope};
use syscalls::{Errno, Sysno};

use crate::calls::{Call, Outcome, refuse};
use crate::threads::Wait;
use crate::{Kernel, Memory, Role};

/// The tokens of these syncs start here, apart from those of the link's.
const FIRST_TOKEN: u64 = 1 << 32;

#[derive(Default)]
pub(super) struct Syncs {
    started: u64,
    /// By token, until the thread that waits has had its answer.
    awaited: BTreeMap<u64, Sync>,
}

struct Sync {
    /// What the call returns once the sync has ended.
    result: Result<u64, Errno>,
    /// How many of its parts are still under way.
    parts: usize,
}

impl Kernel {
    /// Starts a sync of each scope, and suspends the thread. The call's handler must begin with
    /// [`resume_sync`](Self::resume_sync), which gives `result` if the sync succeeds.
    pub(super) fn start_file_sync(
        &mut self,
        disk: &mut Disk<'_>,
        scopes: &[SyncScope],
        result: u64,
    ) -> Outcome {
        if self.setup.role == Role::Handlers {
            let remedy = "A handler cannot wait for the disk. Call `cx.sync`, which covers files too";
            return Err(refuse("synced a file in a handler", remedy));
        }
        let token = FIRST_TOKEN + self.files.syncs.started;
        self.files.syncs.started += 1;
        self.files.syncs.awaited.insert(token, Sync { result: Ok(result), parts: scopes.len() });
        scopes.iter().for_each(|&scope| disk.sync(scope, token));
        *self.threads.progress() = Some(token);
        Err(self.threads.block(Wait::Sync, None))
    }

    /// The outcome of a call that is being repeated because it waits for a sync.
    pub(super) fn resume_sync(&mut self, memory: &mut dyn Memory) -> Option<Outcome> {
        let (token, awaited) = ((*self.threads.progress())?, &mut self.files.syncs.awaited);
        if awaited.get(&token)?.parts > 0 {
            return Some(Err(self.threads.block(Wait::Sync, None)));
        }
        let result = awaited.remove(&token)?.result;
        Some(result.or_else(|errno| self.files.mappings.watch(memory).and(Err(errno))).map_err(Into::into))
    }

    /// Takes the end of a sync, and says whether it was one of a file call's.
    pub(crate) fn end_file_sync(&mut self, token: u64, has_failed: bool) -> bool {
        let Some(sync) = self.files.syncs.awaited.get_mut(&token) else { return false };
        sync.parts -= 1;
        if has_failed {
            sync.result = Err(Errno::EIO);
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
    kernel.start_file_sync(&mut disk, &[inode.map_or(SyncScope::Disk, SyncScope::Inode)], 0)
}
