//! A stretch of one event log, in the shape that `web/timeline.js` reads.

use crate::text::{clipped, counted, grouped, to_the_microsecond};
use crate::wording::{Names, is_arrival, kind, payload, peer};
use crate::{causes, routine};
use seedbed_format::log::{Entry, What};
use seedbed_format::{
    Divergence, Evidence, LogSummary, NodeId, Participant, Reproduction, Side, Trace, VirtualTime,
};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// The most events that a page holds of one log: a few megabytes, which open at once.
pub const EVENTS_MAX: usize = 10_000;
const TEXT_LENGTH_MAX: usize = 2000;

/// Collects the end of a log of any length, and the windows of one check from all of it.
#[derive(Debug, Default)]
pub struct Excerpt {
    check: Option<String>,
    entries: VecDeque<Entry>,
    windows: Vec<ShadedWindow>,
}

#[derive(Debug, Serialize)]
struct ShadedWindow {
    start: u64,
    end: u64,
}

impl Excerpt {
    /// An empty excerpt that will shade the windows of `check`.
    pub fn new(check: Option<&str>) -> Self {
        Self { check: check.map(String::from), ..Self::default() }
    }

    /// Takes the log's next entry.
    pub fn push(&mut self, entry: Entry) {
        let never = micros(VirtualTime::NEVER);
        match &entry.what {
            What::WindowOpen(check) if self.check.as_ref() == Some(check) => {
                self.windows.push(ShadedWindow { start: micros(entry.time), end: never });
            }
            What::CheckHeld(check) if self.check.as_ref() == Some(check) => {
                if let Some(open) = self.windows.iter_mut().rfind(|window| window.end == never) {
                    open.end = micros(entry.time);
                }
            }
            _ => {}
        }
        if self.entries.len() == EVENTS_MAX {
            self.entries.pop_front();
        }
        self.entries.push_back(entry);
    }

    fn of(check: Option<&str>, entries: &[Entry]) -> Self {
        let mut excerpt = Self::new(check);
        entries.iter().cloned().for_each(|entry| excerpt.push(entry));
        excerpt
    }
}

/// The events that one of the page's tabs shows.
#[derive(Debug, Serialize)]
pub struct Timeline {
    pub(super) name: &'static str,
    summary: String,
    /// The failure's message, which differs from one schedule to the other.
    message: String,
    nodes: Vec<String>,
    concerned: Vec<usize>,
    events: Vec<Event>,
    windows: Vec<ShadedWindow>,
}

#[derive(Debug, Serialize)]
struct Event {
    position: u64,
    micros: u64,
    kind: &'static str,
    node: Option<usize>,
    peer: Option<usize>,
    who: String,
    text: String,
    cause: Option<usize>,
    decision: bool,
    routine: bool,
    details: Vec<(&'static str, String)>,
}

impl Timeline {
    /// The timeline of a log. `concerned` are the nodes to open on, if there are many.
    pub fn new(
        name: &'static str,
        log: &LogSummary,
        participants: &[Participant],
        concerned: &[NodeId],
        excerpt: Excerpt,
    ) -> Self {
        let (entries, names) = (Vec::from(excerpt.entries), Names::new(participants));
        let present = entries.iter().flat_map(|entry| [entry.node, peer(entry)]).flatten();
        let nodes: BTreeSet<_> = present.chain(concerned.iter().copied()).collect();
        let lanes: BTreeMap<_, _> = nodes.iter().copied().zip(0..).collect();
        let links = causes::link(&entries);
        let routine = routine::mark(&entries, &links, concerned);
        let event = |at: usize| {
            let (entry, cause) = (&entries[at], links[at]);
            let earlier = cause.map(|cause| &entries[cause]);
            Event {
                position: entry.index,
                micros: micros(entry.time),
                kind: kind(entry),
                node: entry.node.map(|node| lanes[&node]),
                peer: peer(entry).map(|node| lanes[&node]),
                who: names.who(entry, earlier),
                text: clipped(&names.what_after(entry, earlier), TEXT_LENGTH_MAX),
                cause,
                decision: entry.decided,
                routine: routine[at]
                    || [entry.node, peer(entry)].into_iter().flatten().any(|node| names.is_absent(node)),
                details: details(entry, earlier),
            }
        };
        let mut summary = format!("{}, {}", counted(log.nodes, "node"), counted(log.events, "event"));
        if (entries.len() as u64) < log.events {
            summary += &format!(" ({} on this page)", grouped(entries.len() as u64));
        }
        Self {
            name,
            summary,
            message: String::new(),
            nodes: nodes.iter().map(|&node| names.of(node)).collect(),
            concerned: concerned.iter().map(|node| lanes[node]).collect(),
            events: (0..entries.len()).map(event).collect(),
            windows: excerpt.windows,
        }
    }

    /// The timeline of one of an artifact's schedules.
    pub fn of_failure(name: &'static str, of: &Reproduction, excerpt: Excerpt) -> Self {
        let timeline = Self::new(name, &of.log, &of.participants, &of.failure.nodes, excerpt);
        let decisions = counted(of.schedule.decisions(), "decision");
        Self {
            summary: format!("{decisions}, {}", timeline.summary),
            message: of.failure.message.clone(),
            ..timeline
        }
    }

    /// The timelines that need no build: a failure's last events, or both sides of a divergence.
    pub fn stored(trace: &Trace) -> Vec<Self> {
        let mut timelines = match &trace.evidence {
            Evidence::Failed(artifacts) => {
                let artifact = artifacts.first();
                let excerpt = Excerpt::of(Some(&artifact.shrunk.failure.check), &artifact.last_events);
                vec![Self::of_failure("shrunk", &artifact.shrunk, excerpt)]
            }
            Evidence::Diverged(divergence) => vec![
                Self::of_side("first", divergence, &divergence.first),
                Self::of_side("second", divergence, &divergence.second),
            ],
            Evidence::Passed(_) | Evidence::Inconclusive(_) => Vec::new(),
        };
        timelines.retain(|timeline| !timeline.is_empty());
        timelines
    }

    /// One side, up to the first entry that differs, so that the page opens there.
    fn of_side(name: &'static str, divergence: &Divergence, side: &Side) -> Self {
        let end = side.entries.partition_point(|entry| divergence.at.is_none_or(|at| entry.index <= at));
        Self::new(name, &side.log, &divergence.participants, &[], Excerpt::of(None, &side.entries[..end]))
    }

    /// Whether it has no events.
    pub fn is_empty(&self) -> bool {
        self.events.is_empty()
    }
}

/// Microseconds, since JavaScript cannot count a long run's nanoseconds exactly.
fn micros(time: VirtualTime) -> u64 {
    time.0 / 1000
}

fn details(entry: &Entry, cause: Option<&Entry>) -> Vec<(&'static str, String)> {
    let mut details = Vec::new();
    if let Some(datagram) = entry.what.datagram() {
        details.push(("label", datagram.label.to_string()));
        details.push(("from", datagram.source.to_string()));
        details.push(("to", datagram.destination.to_string()));
        details.push(("bytes", datagram.length.to_string()));
    }
    if let Some(send) = cause.filter(|_| is_arrival(entry)) {
        details.push(("took", to_the_microsecond(entry.time - send.time)));
    }
    details.extend(payload(entry).map(|hex| ("data", clipped(&hex, TEXT_LENGTH_MAX))));
    details
}
