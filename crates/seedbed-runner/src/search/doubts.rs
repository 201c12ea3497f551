//! Finding out what a deadline counts from, where the simulator cannot tell.
//!
//! Such an event comes with every anchor that it could have. Each is a guess, and each attempt in which the event is due
//! elsewhere refutes it. The search goes by the first guess that is left. Before it rules out an order that another might
//! allow, it makes an attempt at times that tell them apart.

use std::collections::HashMap;

use seedbed_format::EventId;
use seedbed_format::search::{Hidden, Pending, Transition};

use super::prefix::Name;
use super::size;
use super::times::nanos;

/// An event, named by the transition that creates it and by its id.
pub(super) type Key = (Name, EventId);

/// That an event is due this many nanoseconds after this anchor. The number can be negative.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Guess {
    pub anchor: EventId,
    pub after: i64,
}

pub(super) struct Doubt {
    /// Those that no attempt has refuted, the likeliest first. There is always one.
    pub guesses: Vec<Guess>,
    /// Whether attempts have refuted them all. `guesses` then has those of each such attempt.
    pub is_erratic: bool,
}

#[derive(Default)]
pub(super) struct Doubts {
    all: HashMap<Key, Doubt>,
    /// For a transition, a timer that it shows and an anchor: the longest after that anchor that any attempt has shown a
    /// timer. No timer that is hidden behind it is shorter.
    shortest_hidden: HashMap<(Key, EventId), i64>,
    /// For each input, whether it has been a silent timer in every attempt.
    silent: HashMap<EventId, bool>,
    /// How often an attempt has changed any of them.
    pub changes: u64,
    /// About how many bytes they take.
    pub bytes: usize,
}

/// By how many nanoseconds the right guess can be off. A runtime rounds a deadline up, and then the time that is left.
pub(super) fn tolerance(event: &Pending) -> i64 {
    if event.is_rounded { 2_000_000 } else { 1 }
}

/// How far apart two guesses must be for an attempt to refute one. A runtime is disturbed least by whole milliseconds.
pub(super) fn separation(event: &Pending) -> i64 {
    if event.is_rounded { 5_000_000 } else { 3 }
}

impl Doubts {
    pub fn get(&self, key: Key) -> Option<&Doubt> {
        self.all.get(&key)
    }

    pub fn is_silent(&self, input: EventId) -> bool {
        self.silent.get(&input) == Some(&true)
    }

    /// The soonest that a timer can be due, which is hidden after the transition with this name.
    pub fn soonest(&self, name: Name, Hidden { behind, anchor, .. }: Hidden) -> Option<Guess> {
        self.shortest_hidden.get(&((name, behind), anchor)).map(|&after| Guess { anchor, after })
    }

    /// Learns from the events that a transition with this name created. `times` has the attempt's transitions so far.
    pub fn observe(&mut self, name: Name, transition: &Transition, times: &HashMap<EventId, i64>) {
        *self.silent.entry(transition.input).or_insert_with(|| {
            self.bytes += size::ENTRY;
            true
        }) &= transition.is_silent;
        for &Hidden { behind, anchor, until } in &transition.hidden {
            let Some(time) = times.get(&anchor) else { continue };
            let length = nanos(until.elapsed()) - time;
            let shortest = self.shortest_hidden.entry(((name, behind), anchor)).or_insert_with(|| {
                self.bytes += size::ENTRY;
                length
            });
            self.changes += u64::from(length > *shortest);
            *shortest = length.max(*shortest);
        }
        for event in &transition.created {
            let Some(due) = times.get(&event.anchor).map(|time| time.saturating_add(nanos(event.earliest)))
            else {
                continue;
            };
            let anchors = [&event.anchor]
                .into_iter()
                .chain(event.other_anchors.iter().filter(|&&id| id != event.anchor));
            let guesses =
                anchors.filter_map(|&anchor| Some(Guess { anchor, after: due - times.get(&anchor)? }));
            let Some(doubt) = self.all.get_mut(&(name, event.id)) else {
                if !event.other_anchors.is_empty() {
                    self.bytes += 2 * size::ENTRY + (event.other_anchors.len() + 1) * size_of::<Guess>();
                    self.all
                        .insert((name, event.id), Doubt { guesses: guesses.collect(), is_erratic: false });
                }
                continue;
            };
            let now = times[&transition.input];
            let fits = |guess: &Guess| {
                let predicted = times.get(&guess.anchor).map(|time| time.saturating_add(guess.after));
                predicted
                    .is_some_and(|predicted| (predicted.max(now) - due.max(now)).abs() <= tolerance(event))
            };
            let count = doubt.guesses.len();
            if !doubt.guesses.iter().any(fits) {
                doubt.is_erratic = true;
                doubt.guesses.extend(guesses);
            } else if !doubt.is_erratic {
                doubt.guesses.retain(fits);
            }
            self.changes += u64::from(doubt.guesses.len() != count);
        }
    }
}
