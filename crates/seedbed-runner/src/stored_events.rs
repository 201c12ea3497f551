//! Choosing the entries that an artifact keeps, while a failure's log streams past.
//!
//! The end of a log is not enough. A missed deadline ends in minutes of heartbeats, long after the faults that caused it.
//! So the *key events* are kept as well: every decision, and the last entries of each sort at each node.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;

use seedbed_format::log::{Entry, What};
use seedbed_format::{Artifact, Ending, NodeId, Reproduction};

use crate::fix::tracker::Tracker;

/// How much of the end of the log is kept.
const LAST_EVENTS: usize = 1000;
/// If more nodes than this remain, the last events are only those of the nodes that the failure names.
const NODES_LOGGED_MAX: u32 = 8;
/// A sort of entry that a node has at most this often is kept whole. Of any other, the last is kept.
const RARE: usize = 6;
/// How far back the input that caused an event is looked for.
const TURN_ENTRIES_MAX: usize = 32;
/// How many sorts are told apart, and how many of their entries are kept in the end.
const SORTS_MAX: usize = 10_000;
const SORTED_EVENTS_MAX: usize = 300;

/// The entries of one failure's log that are worth keeping so far.
pub(crate) struct StoredEvents {
    failed: Reproduction,
    last: VecDeque<Entry>,
    /// The decisions, and the entry that the failure is about.
    essential: Vec<Entry>,
    /// For each [`sort`], how many entries there have been, and those that are kept.
    by_sort: BTreeMap<u64, (usize, Vec<Entry>)>,
    tracker: Tracker,
}

impl StoredEvents {
    pub fn new(failed: Reproduction) -> Self {
        let tracker = Tracker::of(&failed.failure.check);
        Self { failed, last: VecDeque::new(), essential: Vec::new(), by_sort: BTreeMap::new(), tracker }
    }

    /// Takes the log's next entry.
    pub fn push(&mut self, entry: Entry) {
        self.tracker.push(&entry);
        let Reproduction { schedule, failure, log, .. } = &self.failed;
        let is_told = entry.decided && schedule.decisions() <= Artifact::TOLD_DECISIONS_MAX;
        let is_logged = log.nodes <= NODES_LOGGED_MAX || concerns(&entry, &failure.nodes);
        if is_told || Some(entry.index) == failure.subject {
            self.essential.push(entry.clone());
        } else if is_logged {
            self.add_to_its_sort(&entry);
        }
        if is_logged {
            if self.last.len() == LAST_EVENTS {
                self.last.pop_front();
            }
            self.last.push_back(entry);
        }
    }

    /// Keeps the entry, and with an emitted event the input that caused it.
    fn add_to_its_sort(&mut self, entry: &Entry) {
        let Some(sort) = sort(entry) else { return };
        if self.by_sort.len() < SORTS_MAX || self.by_sort.contains_key(&sort) {
            let (count, kept) = self.by_sort.entry(sort).or_default();
            *count += 1;
            if *count > RARE {
                kept.clear();
            }
            if let What::Event(_) = entry.what {
                let mut turn = self.last.iter().rev().take(TURN_ENTRIES_MAX);
                kept.extend(
                    turn.find(|earlier| Some(earlier.id) == entry.cause && is_input(earlier)).cloned(),
                );
            }
            kept.push(entry.clone());
        }
    }

    /// An artifact in which the failure's schedule is both the original and the shrunk one. `ending` is that of the log,
    /// and `defaults` are the values of the parameters that its run did not set.
    pub fn into_artifact(self, ending: &Ending, defaults: BTreeMap<String, String>) -> Artifact {
        let mut sorted: Vec<_> = self.by_sort.into_values().flat_map(|(_, kept)| kept).collect();
        sorted.sort_by_key(|entry| entry.index);
        sorted.dedup_by_key(|entry| entry.index);
        let mut events = sorted.split_off(sorted.len().saturating_sub(SORTED_EVENTS_MAX));
        events.extend(self.essential);
        events.sort_by_key(|entry| entry.index);
        events.dedup_by_key(|entry| entry.index);
        let mut artifact = Artifact::of_one(self.failed, self.last.into());
        artifact.keep_key_events(events);
        artifact.exposure = Some(self.tracker.exposure(ending, defaults));
        artifact
    }
}

fn is_input(entry: &Entry) -> bool {
    matches!(entry.what, What::Deliver(_) | What::Timer(..) | What::Command(_))
}

/// Whether an entry is at one of `nodes` or at no node, or about a datagram from or to one. No nodes stands for all.
fn concerns(entry: &Entry, nodes: &[NodeId]) -> bool {
    let named = |node| nodes.is_empty() || nodes.contains(&node);
    match entry.what.datagram() {
        Some(datagram) => named(datagram.from) || datagram.to.is_some_and(named),
        None => entry.node.is_none_or(named),
    }
}

/// A number that is the same for the entries of one node that say the same sort of thing, such as its deliveries of one
/// kind of datagram. Timers and routine events have none, since they explain nothing by themselves.
fn sort(entry: &Entry) -> Option<u64> {
    let name = match &entry.what {
        What::Timer(..) | What::Synced => return None,
        _ if entry.routine => return None,
        What::Send(..) => "",
        What::Command(text) | What::Event(text) => text.split(|c: char| !c.is_alphabetic()).next()?,
        What::Publish(name, ..) | What::WindowOpen(name) | What::CheckHeld(name) => name,
        other => other.datagram().map_or("", |datagram| datagram.label.kind.name()),
    };
    let mut hasher = DefaultHasher::new();
    (entry.node, discriminant(&entry.what), name).hash(&mut hasher);
    Some(hasher.finish())
}
