//! The part of an event log that a page holds.

use crate::text::{counted, grouped};
use crate::wording::Names;
use seedbed_format::log::{Entry, What};
use seedbed_format::schedule::MachineChange;
use seedbed_format::{Artifact, LogSummary, NodeId, VirtualTime};
use std::collections::VecDeque;
use std::ops::Range;

/// The most events that a page holds of one log: a few megabytes, which open at once.
pub const EVENTS_MAX: usize = 10_000;

/// Collects the end of a log of any length, the faults that are in force when that part begins, and the windows of one
/// check from all of it.
#[derive(Debug, Default)]
pub struct Excerpt {
    check: Option<String>,
    /// The nodes whose entries it is given. Empty means all.
    pub(super) nodes: Vec<NodeId>,
    /// The time that the reader asked for, if the reader chose the time or the nodes.
    pub(super) choice: Option<Range<VirtualTime>>,
    /// Whether it is not given the log from its beginning.
    lacks_start: bool,
    /// The partitions, pauses, crashes, stalls and impairments that began before the first entry, and had not ended by then.
    pub(super) standing: Vec<Entry>,
    pub(super) entries: VecDeque<Entry>,
    pub(super) windows: Vec<Range<VirtualTime>>,
}

impl Excerpt {
    /// An empty excerpt that will shade the windows of `check`. It will be given only the entries of `nodes`, unless
    /// that is empty.
    pub fn new(check: Option<&str>, nodes: &[NodeId]) -> Self {
        Self { check: check.map(String::from), nodes: nodes.into(), ..Self::default() }
    }

    /// The same excerpt, for a reader who chose its nodes and this time. It must be given the earlier entries too.
    #[must_use]
    pub fn chosen(self, time: Range<VirtualTime>) -> Self {
        Self { choice: Some(time), ..self }
    }

    /// The same excerpt, if it may not be given the log's first entries.
    #[must_use]
    pub fn lacking_start(self, lacks_start: bool) -> Self {
        Self { lacks_start, ..self }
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
        if self.choice.as_ref().is_some_and(|time| entry.time < time.start) {
            return self.pass_over(entry);
        }
        if self.entries.len() == EVENTS_MAX
            && let Some(oldest) = self.entries.pop_front()
        {
            self.pass_over(oldest);
        }
        self.entries.push_back(entry);
    }

    /// Notes what an entry that comes before the page's first has begun or ended.
    fn pass_over(&mut self, entry: Entry) {
        let impairment = |entry: &Entry| match entry.what {
            What::Machine(MachineChange::Impaired(it)) => Some(it),
            _ => None,
        };
        match entry.what {
            What::Machine(MachineChange::Impaired(it) | MachineChange::Restored(it)) => {
                self.standing.retain(|fault| {
                    fault.node != entry.node || !impairment(fault).is_some_and(|old| old.is_like(it))
                })
            }
            What::Heal | What::EndOfStall(_) => self.standing.retain(|fault| fault.id != entry.id),
            What::Resume => self.standing.retain(|fault| {
                fault.node != entry.node || !matches!(fault.what, What::Pause | What::Busy(_, None))
            }),
            What::Boot(_) | What::Crash => {
                self.standing.retain(|fault| fault.node != entry.node || impairment(fault).is_some())
            }
            _ => {}
        }
        if matches!(
            entry.what,
            What::Partition { .. } | What::Pause | What::Crash | What::Stall { .. } | What::Busy(..)
        ) || impairment(&entry).is_some()
        {
            self.standing.push(entry);
        }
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
        let lacks_start = entries.first().is_some_and(|first| first.time > VirtualTime::ZERO);
        Self::new(Some(&failure.check), if has_gaps { &failure.nodes } else { &[] })
            .lacking_start(lacks_start)
            .with(entries)
    }

    /// What says which part of `log` this is, unless it is the whole.
    pub(super) fn extent(&self, log: &LogSummary, names: &Names) -> Option<String> {
        let (held, all) = (self.entries.len() as u64, counted(log.events, "event"));
        let (Some(first), Some(last)) = (self.entries.front(), self.entries.back()) else {
            return Some(format!("This page holds none of this log's {all}, which end at {}.", log.time));
        };
        let whose =
            if self.nodes.is_empty() { String::new() } else { format!(" of {},", names.list(&self.nodes)) };
        (held < log.events).then(|| {
            let (held, start, end) = (grouped(held), first.time, last.time);
            let earlier = match (self.lacks_start, self.standing.len() as u64) {
                (true, _) => " A fault that began earlier may not be drawn.".into(),
                (false, 0) => String::new(),
                (false, count) => format!(" It adds {} in force by then.", counted(count, "fault")),
            };
            format!(
                "This page holds {held} of this log's {all}: those{whose} from {start} to {end}.{earlier}"
            )
        })
    }
}
