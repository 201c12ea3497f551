//! What an attempt exercised.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::attempt::Sending;
use crate::encoding::compact;
use crate::failure::Location;
use crate::group::GroupId;
use crate::ids::NodeId;
use crate::measurement::Measurement;
use crate::schedule::{Decision, Step};
use crate::search::SearchSummary;

/// Evidence that a pass was not empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// How often each named situation, such as a race or a kind of fault, occurred.
    pub reached: BTreeMap<String, u64>,
    /// How often each check had something to judge. Zero means that it was not exercised.
    pub exercised: BTreeMap<String, u64>,
    /// Whether each `sometimes` held.
    pub sometimes: BTreeMap<String, bool>,
    /// Those of them that had no occasion to hold, which `sometimes_if_reached` would waive. Each has the place that demands
    /// it, if its name does not show that.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub waivable: BTreeMap<String, Option<Location>>,
    /// The windows that were not judged in full, because a failure ended the scenario.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub open_windows: BTreeSet<String>,
    /// For each kind of fault that the scenario allowed at some time, whether it occurred.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub faults: BTreeMap<String, bool>,
    /// The numbers that the scenario reported. A search has those of the first attempt that reported each.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub measurements: BTreeMap<String, Measurement>,
    /// What the search covered, if the run's strategy is `exhaustive`. The other fields then sum up all its attempts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub search: Option<SearchSummary>,
    /// How much traffic of each kind went nowhere.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unheard: BTreeMap<String, u64>,
    /// How many bytes of payload the nodes sent. A search does not count them, and nor does a build before 0.6.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bytes: Option<u64>,
}

impl Coverage {
    /// The situation in which code has asked the processor for a number that no other execution gets.
    pub const HARDWARE_ENTROPY: &str = "the processor's entropy";
    /// The situation that counts the calls of nodes which run as real processes.
    pub const CALLS_OF_EXECUTABLES: &str = "calls of executables";
    /// How those begin that count how often a `fault_point!` was passed while it was on. Its name follows.
    pub const FAULT_POINT_ON: &str = "fault_point! on: ";
    /// How the situations begin that count work which succeeded.
    pub const WORK_DONE: &str = "work done: ";
    /// The same for work that did not.
    pub const WORK_FAILED: &str = "work failed: ";

    /// How many different `sometimes` a run may have. Their short names all fit in a verdict.
    pub const SOMETIMES_MAX: usize = 50_000;

    /// The names of the measurements that every run has.
    pub const BUILT_IN: [&str; 2] = ["packets", "bytes"];

    /// The measurements of a run that sent so many `packets`, with the built-in ones unless the scenario uses their names.
    pub fn all_measurements(&self, packets: u64) -> BTreeMap<String, Measurement> {
        let built_in = Self::BUILT_IN.into_iter().zip([Some(packets), self.bytes]);
        let built_in = built_in.filter_map(|(name, count)| Some((name.into(), count?.into())));
        built_in.chain(self.measurements.clone()).collect()
    }

    /// Adds the `sometimes` of another attempt.
    pub fn add_sometimes(&mut self, more: &Self) {
        for (name, held) in &more.sometimes {
            match more.waivable.get(name) {
                None => _ = self.waivable.remove(name),
                Some(at) if !self.sometimes.contains_key(name) => {
                    _ = self.waivable.insert(name.clone(), at.clone())
                }
                Some(_) => {}
            }
            *self.sometimes.entry(name.clone()).or_default() |= held;
        }
    }

    /// Calls as many `sometimes` by their ids as it takes for all to fit in a verdict, since each decides whether a sweep
    /// is green. Those that held come first, because no report shows them.
    pub fn shorten_sometimes(&mut self) {
        const BYTES_MAX: usize = 640 << 10;
        let mut bytes: usize = self.sometimes.keys().map(|name| name.len() + 2).sum();
        let of_places = self
            .waivable
            .iter()
            .map(|(name, at)| name.len() + at.as_ref().map_or(2, |at| at.file.len() + 32));
        if bytes + of_places.sum::<usize>() <= BYTES_MAX {
            return;
        }
        // They serve only for advice.
        self.waivable.clear();
        let mut all = Vec::from_iter(std::mem::take(&mut self.sometimes));
        all.sort_by_key(|&(_, held)| !held);
        for (mut name, held) in all {
            let short = format!("#{}", GroupId::of_sometimes(&name));
            if bytes > BYTES_MAX && short.len() < name.len() {
                bytes -= name.len() - short.len();
                name = short;
            }
            *self.sometimes.entry(name).or_default() |= held;
        }
    }
}

/// A conversation among a few nodes, described so that it can be had without the others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    /// Prompts that would cause what these nodes were led to do.
    #[serde(with = "compact")]
    pub stand_ins: Vec<Step>,
    /// The datagrams between them, in order.
    pub sends: Vec<Sending>,
    /// For each datagram between them that kept its base latency, that latency as a decision.
    #[serde(with = "compact")]
    pub latencies: Vec<Decision>,
    /// The decisions that concern them, with plain times and latencies in place of the events that
    /// they waited for.
    #[serde(with = "compact")]
    pub timed: Vec<Decision>,
    /// The other nodes that sent them datagrams, the most recent first.
    pub contacts: Vec<NodeId>,
}
