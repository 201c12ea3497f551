//! What a node finds on its disk after a crash: "Faults" in `docs/internals/simulator.md`.
//!
//! The log names the writes that a crash keeps only by their keys, so it may not tell two writes apart.
//! The model keeps every reading of it, until the next boot reports what it found.

use seedbed_format::log::What;

use super::log::Predicted;
use super::{Model, Outcome};
use crate::puppet::KEYS;
use crate::script::Node;

/// The value under each of the [`KEYS`].
pub type Contents = [Option<u8>; KEYS.len()];

/// A key and a value.
type Write = (usize, u8);

pub struct Disk {
    /// What it held after the latest crash. Until the next boot, each thing that it may hold.
    possible: Vec<Contents>,
    /// The writes since that crash.
    writes: Vec<Write>,
    /// How many of them a finished sync covers.
    durable: usize,
}

impl Default for Disk {
    fn default() -> Self {
        Self { possible: vec![Contents::default()], writes: Vec::new(), durable: 0 }
    }
}

impl Disk {
    pub fn write(&mut self, key: usize, value: u8) {
        self.writes.push((key, value));
    }

    /// How many writes a sync that starts now covers.
    pub fn written(&self) -> usize {
        self.writes.len()
    }

    pub fn finish_sync(&mut self, covers: usize) {
        self.durable = self.durable.max(covers);
    }

    /// Settles what a boot finds: the possibility that the node really reported, if there is one.
    pub fn settle(&mut self, was_reported: impl Fn(Contents) -> bool) -> Contents {
        let found = self.possible.iter().copied().find(|one| was_reported(*one)).unwrap_or(self.possible[0]);
        self.possible = vec![found];
        self.writes.iter().fold(found, with_write)
    }

    pub fn unsynced(&self) -> usize {
        self.writes.len() - self.durable
    }
}

impl Model<'_> {
    /// Leaves the writes of a process that has ended unsynced.
    pub(super) fn keep_disk(&mut self, node: Node) -> Outcome {
        let (written, real) = (self.node(node).disk.written(), self.peek().map(|real| &real.what));
        let is_logged = |covers: &usize| real == Some(&What::Killed((written - covers) as u32));
        let finished = self.queue.syncs_that_may_have_finished(node).find(is_logged);
        let disk = &mut self.node_mut(node).disk;
        disk.finish_sync(finished.unwrap_or(0));
        let unsynced = disk.unsynced() as u32;
        self.log(Predicted::at(node, What::Killed(unsynced))).map(drop)
    }

    /// Leaves on a node's disk what is durable, and the unsynced writes that the schedule keeps.
    pub(super) fn crash_disk(&mut self, node: Node) -> Outcome {
        let real = self.peek().map(|real| &real.what);
        let names = if let Some(what @ What::Kept { kept, lost }) = real {
            self.use_kept_decision(node, kept.len())?;
            self.log(Predicted::at(node, what.clone()).decided(true))?;
            Some((kept, lost))
        } else {
            None
        };
        let disk = &self.node(node).disk;
        let mut possible = Vec::new();
        // A paused node's sync that is due in this very nanosecond may or may not have finished.
        for durable in
            self.queue.syncs_that_may_have_finished(node).chain([0]).map(|covers| covers.max(disk.durable))
        {
            let (synced, unsynced) = disk.writes.split_at(durable);
            let contents = synced.iter().fold(disk.possible[0], with_write);
            match names {
                Some((kept, lost)) => possible.extend(readings(contents, unsynced, kept, lost)),
                None => possible.push(contents),
            }
        }
        self.require(!possible.is_empty(), "a crash should keep or lose exactly the unsynced writes")?;
        self.node_mut(node).disk = Disk { possible, ..Disk::default() };
        Ok(())
    }
}

fn with_write(mut contents: Contents, (key, value): &Write) -> Contents {
    contents[*key] = Some(*value);
    contents
}

/// What the disk holds for each way of dealing `writes`, in order, into those kept and those lost.
fn readings(contents: Contents, writes: &[Write], kept: &[String], lost: &[String]) -> Vec<Contents> {
    let Some((write, rest)) = writes.split_first() else {
        return if kept.is_empty() && lost.is_empty() { vec![contents] } else { Vec::new() };
    };
    let comes_next = |names: &[String]| names.first().is_some_and(|name| name == KEYS[write.0]);
    let mut all = Vec::new();
    if comes_next(kept) {
        all.extend(readings(with_write(contents, write), rest, &kept[1..], lost));
    }
    if comes_next(lost) {
        all.extend(readings(contents, rest, kept, &lost[1..]));
    }
    all
}
