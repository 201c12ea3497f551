//! What a node was like at the recent positions of the log, for the checks that are written after their events.

use super::table::Published;
use crate::log::Log;
use seedbed_format::Exit;
use std::collections::VecDeque;

/// Where a node is in its life.
#[derive(Clone, Copy)]
pub(crate) struct Status {
    pub is_up: bool,
    pub is_paused: bool,
    pub boots: u32,
    pub exit: Option<Exit>,
}

impl Status {
    /// Whether its `main` has returned where no exit is allowed.
    pub fn has_returned(self) -> bool {
        self.is_up && self.exit.is_some()
    }
}

/// What has been replaced, oldest first. Each comes with the position of the log from which it no longer stood.
#[derive(Default)]
pub(crate) struct Past {
    statuses: VecDeque<(usize, Status)>,
    values: VecDeque<(usize, (String, Option<Published>))>,
}

impl Past {
    /// Keeps a status that the next entry of the log changes.
    pub(super) fn keep_status(&mut self, status: Status, log: &Log) {
        keep(&mut self.statuses, log.end() + 1, status, log);
    }

    /// Keeps a value, or the lack of one, that the latest entry of the log has replaced.
    pub(super) fn keep_value(&mut self, name: String, value: Option<Published>, log: &Log) {
        keep(&mut self.values, log.end(), (name, value), log);
    }

    /// The status at this position, if it has changed since.
    pub fn status(&self, position: usize) -> Option<Status> {
        replaced_after(&self.statuses, position).next().copied()
    }

    /// What the node had published under this name at this position, if that has changed since.
    pub fn value(&self, name: &str, position: usize) -> Option<Option<&Published>> {
        replaced_after(&self.values, position)
            .find(|(other, _)| other == name)
            .map(|(_, value)| value.as_ref())
    }
}

fn keep<T>(list: &mut VecDeque<(usize, T)>, until: usize, item: T, log: &Log) {
    while list.pop_front_if(|(until, _)| *until <= log.start()).is_some() {}
    list.push_back((until, item));
}

fn replaced_after<T>(list: &VecDeque<(usize, T)>, position: usize) -> impl Iterator<Item = &T> {
    list.range(list.partition_point(|(until, _)| *until <= position)..).map(|(_, item)| item)
}
