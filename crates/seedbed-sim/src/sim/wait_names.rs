//! What a missed wait is called if the scenario has not named it.

use crate::condition::outline::outline;
use seedbed_format::Location;
use std::collections::BTreeMap;

/// An unnamed wait as the scenario's attribute saw it, so that it counts even in a run that skips it.
#[doc(hidden)]
#[derive(Clone, Copy, Debug)]
pub struct WrittenWait {
    pub file: &'static str,
    pub line: u32,
    /// The patterns, calls and names in its condition. A variable has none.
    pub parts: &'static [&'static str],
}

impl WrittenWait {
    fn is_at(&self, location: &Location) -> bool {
        (self.file, self.line) == (&location.file, location.line)
    }

    fn is_like(&self, other: &Self) -> bool {
        self.parts.iter().map(|part| outline(part)).eq(other.parts.iter().map(|part| outline(part)))
    }
}

/// The places of the unnamed waits.
pub(super) struct WaitNames {
    written: &'static [WrittenWait],
    /// For each outline, the places that have had it, in the order in which they were first reached.
    reached: BTreeMap<String, Vec<Location>>,
}

impl WaitNames {
    pub fn new(written: &'static [WrittenWait]) -> Self {
        Self { written, reached: BTreeMap::new() }
    }

    /// Notes that a wait has been reached.
    pub fn add(&mut self, outline: &str, location: &Location) {
        let places = self.reached.entry(outline.into()).or_default();
        if !places.contains(location) {
            places.push(location.clone());
        }
    }

    /// Waits that have one outline are numbered: in the scenario's function as they are written, and elsewhere as they
    /// are reached.
    pub fn name(&self, outline: &str, location: &Location) -> String {
        let own = self.written.iter().find(|wait| wait.is_at(location));
        let is_twin = |wait: &&WrittenWait| own.is_some_and(|own| wait.line != own.line && wait.is_like(own));
        // A variable may hold any condition, so its wait counts unless the run has shown it to be another.
        let unlike =
            self.reached.iter().filter(|(other, _)| *other != outline).flat_map(|(_, places)| places);
        let is_unlike =
            |wait: &WrittenWait| wait.parts.is_empty() && unlike.clone().any(|place| wait.is_at(place));
        let twins = Vec::from_iter(self.written.iter().filter(is_twin).filter(|wait| !is_unlike(wait)));
        let written = twins.iter().filter(|twin| twin.line < location.line);
        let reached = self.reached[outline].iter().take_while(|&place| place != location);
        let others = reached.filter(|place| !twins.iter().any(|twin| twin.is_at(place)));
        match written.count() + others.count() {
            0 => format!("wait for {outline}"),
            earlier => format!("wait for {outline} (number {} of its kind)", earlier + 1),
        }
    }
}
