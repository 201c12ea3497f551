//! Telling a fix from a schedule that no longer forces its race.
//!
//! A failure's schedule that passes on changed code is evidence of a fix only if it still does what it did. An id names
//! the nth send, write or option of some cause, so the things that it named in the failure's log are compared with those
//! that it names now.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use seedbed_format::log::{Datagram, Entry, Filter, Loss, What};
use seedbed_format::schedule::{Arrival, Decision, Fate, Step, Trigger};
use seedbed_format::{
    Artifact, Attempt, Choices, Ending, FailureSummary, Kind, Luck, Schedule, Varied, VirtualTime, Which,
};

use super::luck::SALTED_RULES;
use super::wanted::Wanted;
use crate::census::Census;
use crate::runner::On;
use crate::{Error, Runner};

/// With fewer tries under other seeds, a failure may be missing only because its decisions did not suit them.
const RARE_TIES_TRIES_MIN: u32 = 500;

/// Why a trial in which the stored failure did not happen shows no fix. It displays as a clause about the schedule.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Staleness {
    /// The simulator's rules have changed, and the decisions no longer give the same order of events.
    #[error("it was recorded by another release of seedbed, which orders events differently")]
    OtherRules,
    /// This many decisions found no event.
    #[error("{0} of its decisions found no event")]
    Unmatched(u32),
    /// A decision found its event, but another datagram now has that place in the conversation.
    #[error("a decision that concerned {was:?} now concerns another datagram, {is:?}")]
    OtherDatagram {
        /// The kind of the datagram in the failure.
        was: Kind,
        /// The kind of the one that has taken its place.
        is: Kind,
    },
    /// A decision found a datagram with the same label, which may be another one.
    #[error("a decision may now concern another datagram, since its link has new ones with the same label")]
    OtherPlace,
    /// A choice now takes another option.
    #[error("a decision that chose `{was}` now chooses `{is}`")]
    OtherChoice {
        /// What was chosen in the failure.
        was: String,
        /// What is chosen now.
        is: String,
    },
    /// The scenario now starts its nodes in another order, and this one has another number.
    #[error("it names nodes by their numbers, and `{0}` now has another")]
    OtherNode(String),
    /// The scenario no longer gives the failure the time that it took.
    #[error("its check is now judged only until {at}, and it failed at {failed_at}")]
    TooShort {
        /// When the check, or the run, now ends.
        at: VirtualTime,
        /// When the failure came.
        failed_at: VirtualTime,
    },
    /// A crash keeps other writes, and nothing else is amiss.
    #[error("a crash no longer finds the writes that it kept")]
    OtherWrites,
    /// This check fails, and putting back what the schedule leaves out also keeps its faults from their events.
    #[error("`{0}` fails under it, which may be due to the nodes and steps that it leaves out")]
    LeftOut(String),
    /// This check fails first, and the run does not go on as it did.
    #[error("`{0}` fails before it gets as far as its own failure")]
    Preempted(String),
    /// An attempt hung, died or stopped early, for this reason.
    #[error("it, or a schedule near it, did not finish: {0}")]
    Unfinished(String),
    /// The search found the failure, and its replay passed.
    #[error("a schedule near it failed, but not when it was repeated")]
    Unrepeated,
    /// It passes only with the random values that the nodes, the scenario and the links now happen to get.
    #[error("it still fails with other random values")]
    OtherValues,
    /// The scenario draws other values from its dice, and few of those have the failure.
    #[error("its failure needs the values that the scenario drew from its dice, and it now draws others")]
    OtherDraws,
    /// A fault that the scenario declares may now miss its race, and few other dice have the failure.
    #[error(
        "a declared fault that it needs now falls between other inputs of its node, and few other seeds have the failure"
    )]
    OtherInputs,
    /// A datagram that its link lost now arrives, and few seeds have the failure.
    #[error("its failure may need a link's loss that is rare, and that no longer happens")]
    OtherLosses,
    /// Its events have other ids, and so other ties and latencies, and few seeds have the failure.
    #[error("its failure needs a rare order of ties or rare latencies, and an edit has drawn those anew")]
    OtherTies,
    /// It needs random values so rare that a pass says nothing.
    #[error("its failure needs rare random values, which changed code may not draw")]
    RareValues,
    /// Nothing fails near it but a panic that is so like its own that an edit may have changed its id.
    #[error("a schedule near it has a like failure, which may be its own under another id: {}", .0.cause)]
    Alike(Box<FailureSummary>),
    /// It passes only because parameters have other defaults, which are listed with their former values.
    #[error("it still fails with {0}, which its scenario no longer has as the default")]
    OtherDefaults(String),
    /// The nodes do what they did, and the scenario no longer judges that.
    #[error("its nodes do as they did, and `{0}` is no longer checked at that time")]
    Unjudged(String),
    /// An edit may have moved its race to a time that was not tried.
    #[error(
        "its race may have moved, and the run is too large to try its faults at every time that they could have"
    )]
    TooManyMoves,
    /// The same, because its exhaustive search gives up before it has tried every order.
    #[error("its race may have moved, and its search is cut short before it has tried every order")]
    SearchCutShort,
    /// This check fails, but only with a fault that the test's exhaustive search does not place.
    #[error(
        "`{0}` fails under it but in no attempt of its search, so one of its faults may now fall outside the searched part"
    )]
    OutsideSearch(String),
}

impl Staleness {
    /// Whether an attempt failed or hung, which no pass of another build makes up for.
    pub fn shows_bug(&self) -> bool {
        matches!(
            self,
            Self::OtherValues
                | Self::Alike(_)
                | Self::OtherDefaults(_)
                | Self::Unrepeated
                | Self::Unfinished(_)
                | Self::Preempted(_)
                | Self::LeftOut(_)
        )
    }

    /// What to do about a kept regression that is stale for this reason.
    pub fn advice(&self) -> &'static str {
        match self {
            Self::RareValues | Self::OtherWrites | Self::OtherTies => {
                "A fresh failure would be no better. Write a scenario that brings the case about by itself, and delete the file."
            }
            Self::TooShort { .. } => {
                "Give the scenario its time again, or keep a fresh failure and delete the file."
            }
            Self::OtherDefaults(_) => "If the new default is the fix, delete the file.",
            Self::TooManyMoves => "Keep a failure of a smaller or shorter run in its place.",
            Self::SearchCutShort => "Confine the search with `search_within`, or raise its limits.",
            Self::OtherValues | Self::Alike(_) => {
                "Its bug seems to be there still. Run the scenario over many seeds to find it again."
            }
            _ => {
                "Undo its fix for a moment and keep a fresh failure in its place, or delete the file. If the fix makes \
                 every fresh one stale, write a scenario that brings the case about by itself."
            }
        }
    }

    /// Whether the search near the schedule settles it, by trying the other outcomes of the crashes. Those tries have one
    /// set of random values, and tries with others keep the wrong writes. So no such value may matter, unless it is a
    /// node's and the two can be varied at once.
    pub(super) fn is_left_to_search(&self, artifact: &Artifact, ending: &Ending) -> bool {
        let needs_none = |luck: Option<Luck>| luck.is_some_and(Luck::is_needless);
        let drawn = &artifact.referents.draws;
        let draws_same = !drawn.is_empty() && ending.draws.starts_with(drawn);
        *self == Self::OtherWrites
            && ending.rules >= SALTED_RULES
            && artifact.crash_luck.is_some_and(|luck| !luck.is_too_rare())
            && (needs_none(artifact.luck)
                || artifact.joint_luck.is_some_and(|luck| !luck.is_too_rare() && !luck.is_needless()))
            && (needs_none(artifact.scenario_luck) || draws_same)
    }
}

impl Runner {
    /// Whether one of an artifact's schedules is stale, given that the attempt `adapted` applied it and passed.
    pub(super) fn staleness(
        &mut self,
        artifact: &Artifact,
        which: Which,
        adapted: &Attempt,
        ending: &Ending,
    ) -> Result<Option<Staleness>, Error> {
        let has_other_rules = ending.rules != artifact.get(which).rules;
        // An artifact keeps events of its shrunk schedule only.
        let schedule = artifact.shrunk.schedule.whole().filter(|_| which == Which::Shrunk);
        if has_other_rules && (schedule.is_none() || ending.rules.min(artifact.shrunk.rules) == 0) {
            return Ok(Some(Staleness::OtherRules));
        }
        if ending.unmatched > 0 && !self.misses_only_writes(adapted)? {
            return Ok(Some(Staleness::Unmatched(ending.unmatched)));
        }
        let missed_writes = (ending.unmatched > 0).then_some(Staleness::OtherWrites);
        if schedule.is_none() {
            return Ok(missed_writes);
        }
        let (old, stored) = (artifact.events(), Census::stored_in(artifact));
        let mut census = stored.counterpart();
        let new = self.entries_to_compare(adapted, &old, &mut census)?;
        if has_other_rules && !agree_until_a_node_differs(&old, &new) {
            return Ok(Some(Staleness::OtherRules));
        }
        let other_writes = keeps_other_writes(&old, &new).then_some(Staleness::OtherWrites);
        Ok(census.difference_from(&stored).or(missed_writes).or(other_writes))
    }

    /// Whether the wanted failure's crash finds other writes, and no search can make up for that.
    pub(super) fn doubt_about_writes(&mut self, wanted: &Wanted<'_>) -> Result<Option<Staleness>, Error> {
        if !wanted.keeps_writes() {
            return Ok(None);
        }
        let whole = self.as_understood(Attempt { give_up_at: VirtualTime::NEVER, ..wanted.itself() });
        let ending = self.attempt(&whole, drop)?;
        let why = self.staleness(wanted.artifact, Which::Shrunk, &whole, &ending)?;
        let Some(why @ Staleness::OtherWrites) = why else { return Ok(None) };
        if !why.is_left_to_search(wanted.artifact, &ending) {
            return Ok(Some(why));
        }
        let joint = wanted.artifact.joint_luck;
        let fails =
            joint.is_some() && self.fails_with_other_values(wanted, Varied::NodesAndCrashes, joint)?;
        Ok(fails.then_some(Staleness::OtherValues))
    }

    /// Why the wanted failure's absence may be due to the losses of links, if it is too rare to try under other seeds.
    pub(super) fn doubt_about_losses(&mut self, wanted: &Wanted<'_>) -> Result<Option<Staleness>, Error> {
        let key = |it: &Datagram| (it.from, it.to, it.label.kind, it.label.part, it.sent);
        let lost = Vec::from_iter(wanted.artifact.events().iter().filter_map(|entry| match &entry.what {
            What::Drop(datagram, Loss::Dropped) if !entry.decided => Some(key(datagram)),
            _ => None,
        }));
        if lost.is_empty() || !wanted.artifact.seed_luck.is_some_and(|luck| luck.is_too_rare()) {
            return Ok(None);
        }
        let (mut arrived, mut still_lost) = (Vec::new(), Vec::new());
        let logged = self.as_understood(Attempt { log: Some(Filter::default()), ..wanted.itself() });
        self.execute(On::First, &logged, &mut |entry| match &entry.what {
            What::Deliver(datagram) if lost.contains(&key(datagram)) => arrived.push(key(datagram)),
            What::Drop(datagram, _) if lost.contains(&key(datagram)) => still_lost.push(key(datagram)),
            _ => {}
        })?;
        Ok(arrived.iter().any(|each| !still_lost.contains(each)).then_some(Staleness::OtherLosses))
    }

    /// The same for ties and base latencies, if nothing else explains why other seeds lack the failure.
    pub(super) fn doubt_about_ties(&mut self, wanted: &Wanted<'_>) -> Result<Option<Staleness>, Error> {
        let Artifact { luck, scenario_luck, seed_luck, .. } = wanted.artifact;
        let suits_any_seed = |decision: &Decision| {
            matches!(
                decision,
                Decision::Datagram {
                    fate: Fate::Drop | Fate::Arrive(Arrival::After(_)) | Fate::Duplicate(Arrival::After(_)),
                    ..
                } | Decision::Step(Step { when: Trigger::At(_), .. })
            )
        };
        if !(seed_luck.is_some_and(|luck| luck.is_too_rare() && luck.tries >= RARE_TIES_TRIES_MIN)
            && [luck, scenario_luck].iter().all(|luck| luck.is_some_and(Luck::is_needless))
            && wanted.schedule.decisions.iter().all(suits_any_seed))
        {
            return Ok(None);
        }
        // Ties and latencies follow the ids of events, and an input's id follows those of all its causes.
        Ok((!self.has_last_input(wanted)?).then_some(Staleness::OtherTies))
    }

    /// Whether every decision of the attempt takes effect, apart from those that keep writes.
    fn misses_only_writes(&mut self, attempt: &Attempt) -> Result<bool, Error> {
        let keeps = |decision: &Decision| matches!(decision, Decision::Kept { .. });
        let Some(listed) = attempt.choices.schedule().filter(|it| it.decisions.stream().any(|it| keeps(&it)))
        else {
            return Ok(false);
        };
        let log = Some(Filter { indices: 0..0, ..Filter::default() });
        let applied = self.attempt(&Attempt { log, ..attempt.clone() }, drop)?.schedule.unwrap_or_default();
        let others = listed.decisions.stream().filter(|decision| !keeps(decision));
        let decisions = others.chain(applied.decisions.stream().filter(keeps)).collect();
        let choices = Choices::Recorded(Schedule { decisions, ..listed.clone() });
        Ok(self.attempt(&Attempt { choices, ..attempt.clone() }, drop)?.unmatched == 0)
    }

    /// The entries of the attempt's log that have the place or the id of a stored one. The census gets them all.
    fn entries_to_compare(
        &mut self,
        attempt: &Attempt,
        old: &[Entry],
        census: &mut Census,
    ) -> Result<Vec<Entry>, Error> {
        let ids: BTreeSet<_> = old.iter().map(|entry| entry.id).collect();
        let places: BTreeSet<_> = old.iter().map(|entry| entry.index).collect();
        let mut kept = Vec::new();
        self.attempt(&Attempt { log: Some(Filter::default()), ..attempt.clone() }, |entry| {
            census.push(&entry);
            if ids.contains(&entry.id) || places.contains(&entry.index) {
                kept.push(entry);
            }
        })?;
        Ok(kept)
    }
}

/// Whether other rules have made no difference to the race. The logs must have the same events at the same times, up to
/// something that a node or a check does differently. From there to the last decision, the events that both have must keep
/// their times and their order.
fn agree_until_a_node_differs(old: &[Entry], new: &[Entry]) -> bool {
    let is_own_doing = |entry: &Entry| {
        matches!(
            entry.what,
            What::Send(..)
                | What::Timer(..)
                | What::Synced
                | What::Event(_)
                | What::Publish(..)
                | What::CheckFailed(_)
        )
    };
    let is_same =
        |was: &Entry, is: &Entry| (was.id, discriminant(&was.what)) == (is.id, discriminant(&is.what));
    let at = |index| new.binary_search_by_key(&index, |entry| entry.index).ok().map(|place| &new[place]);
    let agrees = |was: &Entry| at(was.index).is_some_and(|is| is_same(was, is) && was.time == is.time);
    let Some(first) = old.iter().position(|was| !agrees(was)) else { return false };
    let follows_agreement = first > 0 && old[first - 1].index + 1 == old[first].index;
    let end = old.iter().rposition(|entry| entry.decided).map_or(first, |last| last.max(first));
    // A timer of another length is what the node does differently.
    let start = first + usize::from(matches!(old[first].what, What::Timer(..)));
    let is_ordered = |was: &&Entry| !is_own_doing(was) || matches!(was.what, What::Timer(..) | What::Synced);
    let mut common = old[start..=end].iter().filter(is_ordered);
    let mut index = old[first].index;
    let keeps_order = common.all(|was| {
        new.iter()
            .find(|is| is.index >= old[first].index && is_same(was, is))
            .is_none_or(|is| was.time == is.time && std::mem::replace(&mut index, is.index) <= is.index)
    });
    follows_agreement
        && keeps_order
        && (is_own_doing(&old[first]) || at(old[first].index).is_some_and(is_own_doing))
}

/// Whether the writes that a crash keeps have other names or lengths.
fn keeps_other_writes(old: &[Entry], new: &[Entry]) -> bool {
    let kept = |entry: &Entry| match &entry.what {
        What::Kept { kept, .. } if entry.decided => Some((entry.id, kept.clone())),
        _ => None,
    };
    let now: BTreeMap<_, _> = new.iter().filter_map(kept).collect();
    old.iter().filter_map(kept).any(|(id, was)| now.get(&id).is_some_and(|is| *is != was))
}
