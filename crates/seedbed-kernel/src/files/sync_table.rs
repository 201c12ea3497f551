//! The syncs that are under way.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use seedbed_machine::disk::InodeId;
use syscalls::Errno;

#[derive(Default)]
pub(super) struct Syncs {
    pub(super) started: u64,
    /// By token, until the thread that waits has had its answer.
    pub(super) awaited: BTreeMap<u64, Sync>,
    /// How many syncs of regular files have failed.
    pub(super) failures: u64,
    /// What that count was after each file's latest failure.
    pub(super) latest_failures: BTreeMap<InodeId, u64>,
}

/// Up to which count of failures an open file has no more to report.
pub(super) struct Reported {
    of_inode: Cell<u64>,
    of_disk: Cell<u64>,
}

impl Syncs {
    /// For a file that is opened now.
    pub(super) fn reported_so_far(&self) -> Rc<Reported> {
        Rc::new(Reported { of_inode: self.failures.into(), of_disk: self.failures.into() })
    }

    /// Whether an open file has yet to report a failure of this inode, or else of any. It then counts as reported.
    pub(super) fn take_failure(&self, inode: Option<InodeId>, reported: &Reported) -> bool {
        let (latest, reported) = match inode {
            Some(inode) => (self.latest_failures.get(&inode).copied().unwrap_or(0), &reported.of_inode),
            None => (self.failures, &reported.of_disk),
        };
        reported.replace(self.failures) < latest
    }
}

pub(super) struct Sync {
    /// What the call returns once the sync has ended.
    pub(super) result: Result<u64, Errno>,
    /// How many of its parts are still under way.
    pub(super) parts: usize,
    /// The open files through which it was asked for, each with its inode unless the whole disk is synced.
    pub(super) reporters: Vec<(Option<InodeId>, Rc<Reported>)>,
}
