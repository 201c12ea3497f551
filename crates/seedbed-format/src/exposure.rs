//! What a scenario was and did when it failed, so that an edited one is not taken for a fix.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::digest::Digest;

/// What a scenario had tested under a schedule, up to some moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exposure {
    /// Its script so far. Builds of earlier releases report none.
    #[serde(default)]
    pub script: Option<StoredScript>,
    /// How often the failure's check had held.
    pub holds: u64,
    /// Whether that check is among those that [`Coverage::exercised`](crate::Coverage::exercised) counts.
    pub is_counted: bool,
    /// The values of the parameters that its run did not set.
    pub defaults: BTreeMap<String, String>,
    /// For the last moments up to the failure, a digest of what had happened at the nodes, and when the next thing happened.
    /// It is recorded when the failure is measured.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub conduct: BTreeMap<String, seedbed_node::VirtualTime>,
}

/// A scenario's own part in an attempt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Script {
    /// A hash of its source code as release 0.4.0 made it. It counts only if one of two scripts lacks [`Self::OWN_PART`].
    pub source: u64,
    /// Hashes of its source code without that of its nodes, of its items in libraries, and of its nodes' types.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub parts: BTreeMap<String, u64>,
    /// Whether it read something of a node that the log does not show: its files, its memory or its timers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub reads_nodes: bool,
    /// Its first calls of the simulator.
    pub calls: Vec<ScriptCall>,
    /// How many calls it made in all.
    pub count: u64,
    /// Digests of the calls after those, one for each way of reading the moments.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rest: Option<[Digest; 2]>,
}

/// One call of the simulator by a scenario.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScriptCall {
    /// Its name and its arguments, apart from a moment and from values of the nodes' own types.
    pub text: String,
    /// The moment that it names, in nanoseconds from the run's start and from the call. A wait that is met sooner changes
    /// one of them, and nothing tells which the scenario meant.
    pub moment: [u64; 2],
}

/// Enough of a script to tell whether another begins with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredScript {
    source: u64,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    parts: BTreeMap<String, u64>,
    count: u64,
    /// One for each way of reading the moments.
    digests: [Digest; 2],
    /// Two characters for each of the first calls. They serve only to point at a difference.
    marks: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    rest: Option<[Digest; 2]>,
}

impl Script {
    /// Later calls are only digested.
    pub const CALLS_MAX: usize = 50_000;
    /// The name of the part that is in the scenario's own crate.
    pub const OWN_PART: &str = "its scenario's source";
    /// How the name of the part begins that is a user's strategy.
    pub const STRATEGY_PART: &str = "the strategy ";
    const MARKED_MAX: usize = 64;

    /// Adds the scenario's next call.
    pub fn push(&mut self, call: ScriptCall) {
        self.count += 1;
        if self.calls.len() < Self::CALLS_MAX {
            return self.calls.push(call);
        }
        self.rest = Some([0, 1].map(|reading| {
            let earlier = self.rest.map(|it| it[reading].to_string()).unwrap_or_default();
            Digest::of((earlier + &call.line(reading)).as_bytes())
        }));
    }

    /// The [`Attempt::calls_noted`](crate::Attempt::calls_noted) with which it must be recorded again to be compared with
    /// `old`, if its digests have gone past the end of that.
    pub fn cut_for(&self, old: &StoredScript) -> Option<u64> {
        (old.rest.is_some() && self.count > old.count).then_some(old.count)
    }

    /// What an artifact keeps of it.
    pub fn stored(&self) -> StoredScript {
        let marks = self.calls.iter().take(Self::MARKED_MAX).map(ScriptCall::mark).collect();
        StoredScript {
            source: self.source,
            parts: self.parts.clone(),
            count: self.count,
            digests: digests(&self.calls),
            marks,
            rest: self.rest,
        }
    }

    /// Whether the scenario's source is as it was.
    pub fn has_source_of(&self, old: &StoredScript) -> bool {
        self.edited_part(old).is_none()
    }

    /// A part that only one of them has is no longer the scenario's alone, or was not reached.
    fn edited_part(&self, old: &StoredScript) -> Option<&str> {
        if ![&self.parts, &old.parts].iter().all(|it| it.contains_key(Self::OWN_PART)) {
            return (self.source != old.source).then_some(Self::OWN_PART);
        }
        let is_edited = |name: &&str| old.parts.get(*name).is_some_and(|was| *was != self.parts[*name]);
        [Self::OWN_PART].into_iter().chain(self.parts.keys().map(String::as_str)).find(is_edited)
    }

    /// A clause that says how it differs from `old`, unless it has the same source and begins with the same calls.
    pub fn departure_from(&self, old: &StoredScript) -> Option<String> {
        let calls = &self.calls[..self.calls.len().min(old.count as usize)];
        let (digests, is_listed) = (digests(calls), calls.len() as u64 == old.count);
        let is_same = |reading: usize| {
            digests[reading] == old.digests[reading]
                && (is_listed || self.rest.zip(old.rest).is_some_and(|(is, was)| is[reading] == was[reading]))
        };
        if (0..2).any(is_same) {
            let is_unrecorded =
                |it: &&String| it.starts_with(Self::STRATEGY_PART) && !old.parts.contains_key(*it);
            let unrecorded = self.parts.keys().find(is_unrecorded);
            let unrecorded =
                unrecorded.map(|it| format!("an earlier release does not record what {it} does"));
            return self.edited_part(old).map(|it| format!("{it} has been edited")).or(unrecorded);
        }
        let mut marked = calls.iter().zip(old.marks.as_bytes().chunks(2));
        Some(match marked.find(|(call, mark)| call.mark().as_bytes() != *mark) {
            Some((call, _)) => format!("its scenario now does `{}` where it did something else", call.text),
            None => "its scenario no longer makes the same calls".into(),
        })
    }
}

impl ScriptCall {
    /// The text of a pattern is laid out by the formatter and the compiler.
    fn words(&self) -> String {
        self.text.replace(|it: char| it.is_whitespace(), "").replace(",}", "}").replace(",)", ")")
    }

    fn line(&self, reading: usize) -> String {
        format!("{} {}\n", self.words(), self.moment[reading])
    }

    fn mark(&self) -> String {
        Digest::of(self.words().as_bytes()).to_string()[..2].into()
    }
}

fn digests(calls: &[ScriptCall]) -> [Digest; 2] {
    [0, 1].map(|reading| {
        let lines = calls.iter().map(|call| call.line(reading));
        Digest::of(String::from_iter(lines).as_bytes())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn script(count: u64) -> Script {
        let calls = (0..count).map(|it| ScriptCall { text: format!("crash({it})"), moment: [it, 1] });
        Script { source: 1, calls: calls.collect(), count, ..Script::default() }
    }

    #[test]
    fn a_call_that_is_lost_added_or_changed_anywhere_is_a_departure() {
        let old = script(100).stored();
        for place in 0..100 {
            let edits: [fn(&mut Vec<ScriptCall>, usize); 4] = [
                |calls, place| _ = calls.remove(place),
                |calls, place| calls.insert(place, ScriptCall { text: "heal()".into(), moment: [0; 2] }),
                |calls, place| calls[place].text.push('!'),
                |calls, place| calls[place].moment = [1000; 2],
            ];
            for edit in edits {
                let mut new = script(120);
                edit(&mut new.calls, place);
                assert!(new.departure_from(&old).is_some(), "{place}");
            }
            assert!(script(place as u64).departure_from(&old).is_some());
        }
        assert!(Script { source: 2, ..script(100) }.departure_from(&old).is_some());
    }

    #[test]
    fn a_part_counts_if_both_scripts_have_it_and_a_file_without_parts_has_its_former_hash() {
        let with = |source, parts: &[(&str, u64)]| Script {
            source,
            parts: parts.iter().map(|it| (it.0.into(), it.1)).collect(),
            ..script(1)
        };
        let own = (Script::OWN_PART, 1);
        let old = with(1, &[own, ("`BOUND`", 1)]).stored();
        assert_eq!(with(1, &[own, ("`BOUND`", 2)]).departure_from(&old).unwrap(), "`BOUND` has been edited");
        assert!(with(2, &[own]).has_source_of(&old));
        assert_eq!(
            [1, 2].map(|source| with(source, &[own]).has_source_of(&script(1).stored())),
            [true, false]
        );
    }

    #[test]
    fn a_script_may_go_on_and_its_waits_may_end_at_other_times() {
        for reading in [0, 1] {
            let mut new = script(120);
            new.calls[50..].iter_mut().for_each(|call| call.moment[reading] += 7);
            assert_eq!(new.departure_from(&script(100).stored()), None);
        }
    }
}
