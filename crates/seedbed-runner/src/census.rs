//! Noting what a schedule's ids stand for while a log streams past, and finding one that now stands for another thing.
//!
//! An id names the nth send of some cause, so an edit that sends one more datagram gives the id to another.

use std::collections::{BTreeMap, BTreeSet};

use seedbed_format::log::{Datagram, Entry, What};
use seedbed_format::schedule::{Arrival, Decision, Fate, Step, Trigger};
use seedbed_format::{
    Artifact, Ending, EventId, Label, NamedDatagram, NodeId, Pace, Place, Referents, Reproduction,
    StoredSchedule, VirtualTime,
};

use crate::Staleness;
use crate::replay::Tracker;

/// How many choices are noted, and how many held datagrams that no decision names.
const UNNAMED_MAX: usize = 1000;
const CHOICE_BYTES_MAX: usize = 128;

/// The datagrams without a label on one link.
#[derive(Default)]
struct Unlabelled {
    count: u64,
    lengths: BTreeSet<u32>,
}

/// The referents of one log.
#[derive(Default)]
pub(crate) struct Census {
    /// The events that are noted in any case.
    named: BTreeSet<EventId>,
    /// The time of the failure.
    end: VirtualTime,
    datagrams: BTreeMap<EventId, NamedDatagram>,
    /// Those of them that are noted only because they were held.
    held: Vec<EventId>,
    /// Whether the scenario may have released those in an order of the schedule's.
    has_release: bool,
    choices: BTreeMap<EventId, String>,
    /// The cause of the latest sends, and those sends.
    turn: (Option<EventId>, Vec<(EventId, Place)>),
    unlabelled: BTreeMap<(NodeId, Option<NodeId>), Unlabelled>,
    tracker: Tracker,
}

impl Census {
    /// For the log in which this failure happens.
    pub fn of_failure(failed: &Reproduction) -> Self {
        // A file that has no room for the schedule has none for what it names.
        let schedule = failed.schedule.whole().filter(|it| it.bytes() <= StoredSchedule::SHRUNK_BYTES_MAX);
        let decisions = schedule.into_iter().flat_map(|schedule| schedule.decisions.stream());
        let named = decisions.flat_map(|decision| named_events(&decision)).collect();
        Self { named, end: failed.log.time, tracker: Tracker::of(&failed.failure.check), ..Self::default() }
    }

    /// What an artifact knows of its shrunk schedule's log. Where it has only events, which is so in a file of an
    /// earlier release, the counts may be too low. That makes a schedule stale, and never a pass.
    pub fn stored_in(artifact: &Artifact) -> Self {
        let mut census = Self::of_failure(&artifact.shrunk);
        artifact.events().iter().for_each(|entry| census.push(entry));
        census.settle();
        census.datagrams.extend(artifact.referents.datagrams.iter().copied());
        census.choices.extend(artifact.referents.choices.iter().cloned());
        census
    }

    /// For a log that is to be compared with this one.
    pub fn counterpart(&self) -> Self {
        let named = self.datagrams.keys().chain(self.choices.keys()).copied().collect();
        Self { named, end: self.end, ..Self::default() }
    }

    /// Takes the log's next entry.
    pub fn push(&mut self, entry: &Entry) {
        self.tracker.push(entry);
        match &entry.what {
            What::Send(datagram, _) => self.count(entry, datagram),
            What::Duplicate(datagram) => {
                if let Some(original) = entry.cause.filter(|original| self.named.contains(original)) {
                    self.note(original, datagram);
                }
            }
            What::Hold(datagram) if !self.named.contains(&entry.id) && self.held.len() < UNNAMED_MAX => {
                self.held.push(entry.id);
                self.note(entry.id, datagram);
            }
            What::Order(_) => self.has_release = true,
            What::Choice(text) => {
                self.has_release = true;
                if self.choices.len() < UNNAMED_MAX || self.named.contains(&entry.id) {
                    self.choices.insert(entry.id, text[..text.floor_char_boundary(CHOICE_BYTES_MAX)].into());
                }
            }
            _ => {}
        }
        if let Some(datagram) = entry.what.datagram().filter(|_| self.named.contains(&entry.id)) {
            self.note(entry.id, datagram);
        }
    }

    fn count(&mut self, send: &Entry, datagram: &Datagram) {
        if self.turn.0 != send.cause {
            self.end_turn();
            self.turn.0 = send.cause;
        }
        let place = place_of(datagram);
        self.turn.1.push((send.id, place));
        if is_unlabelled(place) && send.time <= self.end {
            let link = self.unlabelled.entry((place.from, place.to)).or_default();
            link.count += 1;
            link.lengths.insert(datagram.length);
        }
    }

    fn note(&mut self, id: EventId, datagram: &Datagram) {
        let (place, &Datagram { sent, length, .. }) = (place_of(datagram), datagram);
        self.datagrams.entry(id).or_insert(NamedDatagram {
            place,
            sent,
            length,
            alike_in_turn: 1,
            alike_in_run: 1,
        });
    }

    fn end_turn(&mut self) {
        let sends = &mut self.turn.1;
        for (id, place) in &*sends {
            if let Some(datagram) = self.datagrams.get_mut(id) {
                datagram.alike_in_turn = sends.iter().filter(|(_, other)| other == place).count() as u32;
            }
        }
        sends.clear();
    }

    /// Completes the counts, once the log has ended.
    fn settle(&mut self) {
        self.end_turn();
        for NamedDatagram { place, alike_in_run, .. } in self.datagrams.values_mut() {
            let link = self.unlabelled.get(&(place.from, place.to)).filter(|_| is_unlabelled(*place));
            *alike_in_run = link.map_or(1, |link| link.count);
        }
        // A release is ordered by the places of the datagrams that are held, even where it leaves their order alone.
        for id in self.held.drain(..).filter(|_| !self.has_release) {
            self.datagrams.remove(&id);
        }
    }

    pub fn into_referents(mut self, ending: &Ending) -> Referents {
        self.settle();
        let (datagrams, choices) = (Vec::from_iter(self.datagrams), Vec::from_iter(self.choices));
        let position = ending.pace.as_ref().map(Pace::position);
        Referents {
            datagrams,
            choices,
            progress: self.tracker.progress,
            position,
            draws: ending.draws.clone(),
            transcript: Some(self.tracker.scribe.transcript),
            defaults: BTreeMap::new(),
        }
    }

    /// How an id of the `old` log may stand for another thing in this one, its counterpart.
    pub fn difference_from(mut self, old: &Self) -> Option<Staleness> {
        self.settle();
        let other_choice = old.choices.iter().find_map(|(id, was)| {
            let is = self.choices.get(id).filter(|&is| is != was)?.clone();
            Some(Staleness::OtherChoice { was: was.clone(), is })
        });
        let pairs = || old.datagrams.iter().filter_map(|(id, was)| Some((was, self.datagrams.get(id)?)));
        let other_datagram = pairs()
            .find(|(was, is)| was.place != is.place)
            .map(|(was, is)| Staleness::OtherDatagram { was: was.place.kind, is: is.place.kind });
        let may_have_moved = pairs().any(|(was, is)| self.may_have_moved(was, is));
        other_choice.or(other_datagram).or(may_have_moved.then_some(Staleness::OtherPlace))
    }

    /// Whether another datagram with the same label may have taken the id.
    fn may_have_moved(&self, was: &NamedDatagram, is: &NamedDatagram) -> bool {
        let link = self.unlabelled.get(&(is.place.from, is.place.to));
        // Without a label, the length is all that tells datagrams apart. It also changes with the format, but then alone.
        let is_another = is_unlabelled(was.place)
            && was.length != is.length
            && (is.alike_in_run > was.alike_in_run
                || link.is_some_and(|it| it.lengths.contains(&was.length)));
        is_another || is.alike_in_turn > was.alike_in_turn
    }
}

fn place_of(&Datagram { from, to, label, .. }: &Datagram) -> Place {
    Place { from, to, kind: label.kind, part: label.part }
}

fn is_unlabelled(place: Place) -> bool {
    (place.kind, place.part) == (Label::NONE.kind, Label::NONE.part)
}

/// The events that a decision acts on, and the one that it waits for.
fn named_events(decision: &Decision) -> Vec<EventId> {
    match decision {
        Decision::Datagram {
            id,
            fate: Fate::Arrive(Arrival::Behind { event, .. }) | Fate::Duplicate(Arrival::Behind { event, .. }),
            ..
        } => [*id].into_iter().chain(*event).collect(),
        Decision::Datagram { id: event, .. }
        | Decision::Step(Step { when: Trigger::After { event, .. }, .. })
        | Decision::Stall { event, .. }
        | Decision::First(event) => vec![*event],
        Decision::Order { oldest, first } => [*oldest].into_iter().chain(first.iter().copied()).collect(),
        _ => Vec::new(),
    }
}
