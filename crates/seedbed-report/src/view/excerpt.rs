//! The part of an event log that a page holds.

use crate::text::{counted, grouped};
use crate::wording::Names;
use seedbed_format::log::{Entry, What};
use seedbed_format::{Artifact, LogSummary, NodeId, VirtualTime};
use std::collections::VecDeque;
use std::ops::Range;

/// The most events that a page holds of one log: a few megabytes, which open at once.
pub const EVENTS_MAX: usize = 10_000;

/// Collects the end of a log of any length, and the windows of one check from all of it.
#[derive(Debug, Default)]
pub struct Excerpt {
    check: Option<String>,
    /// The nodes whose entries it is given. Empty means all.
    pub(super) nodes: Vec<NodeId>,
    pub(super) entries: VecDeque<Entry>,
    pub(super) windows: Vec<Range<VirtualTime>>,
}

impl Excerpt {
    /// An empty excerpt that will shade the windows of `check`. It will be given only the entries of `nodes`, unless
    /// that is empty.
    pub fn new(check: Option<&str>, nodes: &[NodeId]) -> Self {
        Self { check: check.map(String::from), nodes: nodes.into(), ..Self::default() }
    }

    /// Takes the log's next entry.
    pub fn push(&mut self, entry: Entry) {
        match &entry.what {
            What::WindowOpen(check) if self.check.as_ref() == Some(check) => {
                self.windows.push(entry.time..VirtualTime::NEVER);
            }
            What::CheckHeld(check) if self.check.as_ref() == Some(check) => {
                if let Some(open) = self.windows.iter_mut().rfind(|window| window.end == VirtualTime::NEVER) {
                    open.end = entry.time;
                }
            }
            _ => {}
        }
        if self.entries.len() == EVENTS_MAX {
            self.entries.pop_front();
        }
        self.entries.push_back(entry);
    }

    /// The same excerpt, after it has taken `entries`.
    pub(super) fn with(mut self, entries: &[Entry]) -> Self {
        entries.iter().cloned().for_each(|entry| self.push(entry));
        self
    }

    /// The events that an artifact stores. If they have gaps, they are those of the nodes that the failure names.
    pub(super) fn stored_in(artifact: &Artifact) -> Self {
        let (entries, failure) = (&artifact.last_events, &artifact.shrunk.failure);
        let has_gaps = entries.array_windows().any(|[entry, next]| entry.index + 1 != next.index);
        Self::new(Some(&failure.check), if has_gaps { &failure.nodes } else { &[] }).with(entries)
    }

    /// A sentence that says which part of `log` this is, unless it is the whole.
    pub(super) fn extent(&self, log: &LogSummary, names: &Names) -> Option<String> {
        let (held, all) = (self.entries.len() as u64, counted(log.events, "event"));
        let (Some(first), Some(last)) = (self.entries.front(), self.entries.back()) else {
            return Some(format!("This page holds none of this log's {all}, which end at {}.", log.time));
        };
        let whose =
            if self.nodes.is_empty() { String::new() } else { format!(" of {},", names.list(&self.nodes)) };
        (held < log.events).then(|| {
            let (held, start, end) = (grouped(held), first.time, last.time);
            format!("This page holds {held} of this log's {all}: those{whose} from {start} to {end}.")
        })
    }
}
