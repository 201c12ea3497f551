//! What the world does to the nodes' disks. Each change to its log of a disk is passed on to the disk itself.

use super::state::World;
use crate::DiskFault;
use crate::record::RecordKind;
use seedbed_format::{EventId, NodeId, VirtualTime};
use seedbed_machine::disk::DiskUpdate;
use std::time::Duration;

impl World {
    /// Leaves on the disk what is durable, and the unsynced writes that the schedule keeps.
    pub(super) fn cut_disk_power(&mut self, node: NodeId, crash: EventId) {
        let disk = self.nodes.disk(node);
        let update =
            self.scheduler.choose_kept_writes(node, crash, &disk.take_unsynced(), &mut self.timeline);
        disk.clear();
        self.turns.processes.update_disk(node, update);
    }

    /// Leaves the writes of a process that has ended visible and unsynced.
    pub(super) fn keep_disk_powered(&mut self, node: NodeId, crash: EventId, decided: bool) {
        let disk = self.nodes.disk(node);
        self.timeline.record(crash, None, node, decided, RecordKind::Killed(disk.count() as u32));
        self.turns.processes.update_disk(node, disk.end_process());
    }

    /// Gives a node that is down a new disk.
    pub fn wipe(&mut self, node: NodeId, id: EventId, decided: bool) {
        self.nodes.disk(node).clear();
        self.turns.processes.update_disk(node, DiskUpdate::Wiped);
        self.timeline.record(id, None, node, decided, RecordKind::Wipe);
    }

    pub fn disturb_disk(
        &mut self,
        node: NodeId,
        id: EventId,
        fault: DiskFault,
        duration: Duration,
        decided: bool,
    ) {
        let nanoseconds = u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX);
        let end = VirtualTime(self.now().0.saturating_add(nanoseconds));
        match fault {
            DiskFault::Full => self.turns.processes.update_disk(node, DiskUpdate::FullUntil(end)),
            DiskFault::FailingSyncs => self.nodes.disk(node).fail_syncs_until(end),
        }
        self.timeline.record(id, None, node, decided, RecordKind::DiskFault(fault, duration));
        self.record_expiry(node, &format!("{fault:?}"), id, end);
    }

    /// What the node's calendar reads.
    fn calendar(&self, node: NodeId) -> Duration {
        let start = (seedbed_machine::disk::DATE.as_nanos() as u64)
            .saturating_add_signed(self.impairments.skew(node));
        Duration::from_nanos(start) + self.turns.processes.calendar_lead(node) + self.now().elapsed()
    }

    /// Puts the files of a new setup on the disk as soon as the node is down.
    pub fn provide_files<'a>(&mut self, node: NodeId, files: impl Iterator<Item = (&'a str, &'a [u8])>) {
        self.nodes.disk(node).awaited_files.extend(files.map(|(path, bytes)| (path.into(), bytes.into())));
        if !self.nodes[node.index()].up {
            self.install_awaited_files(node);
        }
    }

    /// Does that. Only what lies on the way to them is synced, so a later crash can still take the node's other writes.
    pub(super) fn install_awaited_files(&mut self, node: NodeId) {
        for (path, bytes) in std::mem::take(&mut self.nodes.disk(node).awaited_files) {
            for inode in self.turns.processes.unsettled_along(node, &path) {
                self.turns.processes.update_disk(node, self.nodes.disk(node).flush_inode(inode));
            }
            self.turns.processes.update_disk(node, DiskUpdate::Provided(path, bytes, self.calendar(node)));
        }
    }

    /// Syncs the whole disk first, so that no earlier operation can undo the file at a crash.
    pub fn write_file(&mut self, node: NodeId, path: &str, contents: &[u8]) {
        self.nodes.disk(node).awaited_files.retain(|(other, _)| other != path);
        self.turns.processes.update_disk(node, self.nodes.disk(node).flush());
        self.turns
            .processes
            .update_disk(node, DiskUpdate::Installed(path.into(), contents.into(), self.calendar(node)));
    }
}
