//! What a missed wait is called if the scenario has not named it. Its group's id comes from that.

use seedbed_format::Location;
use std::collections::BTreeMap;

/// The places of the unnamed waits so far, in the order in which they were first reached.
#[derive(Default)]
pub(super) struct WaitNames {
    /// For each outline, the places that have it. Each comes with the description that it first had.
    places: BTreeMap<String, Vec<(Location, String)>>,
}

pub(super) struct WaitName {
    pub name: String,
    /// Whether no wait at an earlier place has its description, which is what release 0.2.0 called it.
    pub is_described_uniquely: bool,
}

impl WaitNames {
    /// Notes a wait, and names it. Waits that have one outline are told apart by the order of their places.
    pub fn add(&mut self, outline: String, description: &str, location: &Location) -> WaitName {
        let mut name = format!("wait for {outline}");
        let places = self.places.entry(outline).or_default();
        let earlier = places.iter().position(|(place, _)| place == location).unwrap_or_else(|| {
            places.push((location.clone(), description.into()));
            places.len() - 1
        });
        if earlier > 0 {
            name += &format!(" (number {} of its kind)", earlier + 1);
        }
        WaitName {
            name,
            is_described_uniquely: places[..earlier].iter().all(|(_, other)| other != description),
        }
    }
}
