//! Failures that need certain random values.
//!
//! What a node or the scenario draws is no decision, so an edit that draws one more number gives other values, and the
//! schedule passes with its bug still there. So the failure's own build measures how often the schedule fails with other
//! values, and a fix must pass several times as many tries as that took. Ties and the losses of links follow the ids of
//! events, which an edit changes too, so they are measured likewise. So are the writes that a crash keeps: they are
//! decisions, but most fixes change them.

use seedbed_format::{Artifact, Luck, Strategy, Trace, Varied};

use super::Staleness;
use super::nearby::cost;
use super::retiming::has_timed_fault;
use super::wanted::Wanted;
use crate::runner::On;
use crate::{Error, Runner};

/// The first revision of the rules whose builds know salts.
pub(super) const SALTED_RULES: u32 = 2;
/// Measuring ends after this many failures, or once it has made as many tries and used up its events.
const FAILURES_WANTED: u32 = 5;
/// A failure whose nodes' values are too rare to measure can never be confirmed as fixed, so they get the most events.
const NODE_EVENTS: u64 = 15_000_000;
const OTHER_EVENTS: u64 = 1_500_000;
/// A fix gets this many tries for each of the measurement's. A bug that is still there passes them all once in 1,000
/// times if the measurement saw five failures, and once in 64 if it saw three.
const MARGIN: u32 = 3;

/// How many tries a fix must pass.
#[derive(Clone, Copy)]
pub(super) struct Tries {
    /// This many in any case.
    least: u32,
    /// Up to this many, as long as they have used fewer than [`OTHER_EVENTS`].
    most: u32,
}

impl Tries {
    /// Without a measurement. They miss a bug of 1 in 256 once in 2,500 times.
    const UNMEASURED: Self = Self { least: MARGIN * FAILURES_WANTED, most: 2000 };

    pub fn after(luck: Option<Luck>) -> Self {
        luck.map(|luck| luck.tries.saturating_mul(MARGIN))
            .map_or(Self::UNMEASURED, |tries| Self { least: tries, most: tries })
    }

    /// For other outcomes of a schedule's crashes. A changed node may have a narrower moment than the one that was measured.
    pub fn of_crashes(artifact: &Artifact) -> Self {
        Self { most: 1000, ..Self::after(artifact.crash_luck.filter(|luck| !luck.is_too_rare())) }
    }

    /// Whether one more is due, after this many have used these events.
    pub fn go_on(self, made: u32, spent: u64) -> bool {
        made < self.least || (made < self.most && spent < OTHER_EVENTS)
    }
}

/// Whether only new schedules can follow a race that has moved. A user's strategy may have limits on the times of faults.
fn has_unmovable_fault(wanted: &Wanted<'_>) -> bool {
    matches!(wanted.run.strategy, Strategy::Custom(_)) && has_timed_fault(wanted)
}

impl Runner {
    /// Records in a failure's artifact how much it owes to random values and to timing, so that other builds can use that. It does
    /// nothing unless the shrunk schedule has its failure on this build.
    pub fn measure_luck(&mut self, trace: &mut Trace) -> Result<(), Error> {
        self.adopt_limits(trace);
        let (nodes, scenario) = (self.luck(trace, Varied::Nodes)?, self.luck(trace, Varied::Scenario)?);
        let (crashes, seed) = (self.luck(trace, Varied::Crashes)?, self.luck(trace, Varied::Seed)?);
        let can_be_lucky = |luck: Option<Luck>| luck.is_some_and(|luck| !luck.is_too_rare());
        let needs_both = can_be_lucky(crashes) && can_be_lucky(nodes.filter(|luck| !luck.is_needless()));
        let joint = if needs_both { self.luck(trace, Varied::NodesAndCrashes)? } else { None };
        let is_stuck = nodes.is_some_and(Luck::is_too_rare) && trace.run.strategy != Strategy::Exhaustive;
        let is_unmovable =
            trace.artifact().is_some_and(|it| has_unmovable_fault(&Wanted::new(&trace.run, it)));
        let fresh = if is_stuck || is_unmovable { self.luck(trace, Varied::Everything)? } else { None };
        let timing = self.timing(trace)?;
        let aims = match trace.artifact().filter(|_| scenario.is_some_and(Luck::is_too_rare)) {
            Some(artifact) => self.aims(&Wanted::new(&trace.run, artifact))?,
            None => Vec::new(),
        };
        if let Some(artifact) = trace.artifact_mut() {
            artifact.aims = aims;
            (artifact.joint_luck, artifact.fresh_luck, artifact.timing) = (joint, fresh, timing);
            (artifact.luck, artifact.scenario_luck) = (nodes, scenario);
            (artifact.crash_luck, artifact.seed_luck) = (crashes, seed);
        }
        Ok(())
    }

    /// The stored luck, or else a measurement, if this build can make one.
    fn luck(&mut self, trace: &Trace, varied: Varied) -> Result<Option<Luck>, Error> {
        let Some(artifact) = trace.artifact() else { return Ok(None) };
        let wanted = Wanted::new(&trace.run, artifact);
        let can_vary = artifact.shrunk.schedule.whole().is_some()
            && (varied != Varied::Crashes || wanted.keeps_writes());
        if artifact.luck_of(varied).is_some() || !can_vary {
            return Ok(artifact.luck_of(varied));
        }
        let ending = self.execute(On::First, &self.as_understood(wanted.itself()), &mut drop)?;
        if ending.rules < SALTED_RULES || wanted.failure_in(&ending).is_none() {
            return Ok(None);
        }
        let budget = if matches!(varied, Varied::Nodes | Varied::NodesAndCrashes | Varied::Everything) {
            NODE_EVENTS
        } else {
            OTHER_EVENTS
        };
        let (mut luck, mut spent) = (Luck::default(), 0);
        while luck.failures < FAILURES_WANTED && (spent < budget || luck.tries < FAILURES_WANTED) {
            luck.tries += 1;
            let (fails, cost) = self.fails_with_salt(&wanted, varied, luck.tries)?;
            luck.failures += u32::from(fails);
            spent += cost;
        }
        Ok(Some(luck))
    }

    /// Why the wanted failure's absence may be due to other random values.
    pub(super) fn doubt_about_luck(
        &mut self,
        trace: &Trace,
        wanted: &Wanted<'_>,
    ) -> Result<Option<Staleness>, Error> {
        let ending = self.execute(On::First, &self.as_understood(wanted.itself()), &mut drop)?;
        let knows_salts = ending.rules >= SALTED_RULES;
        let draws_others =
            ending.draws.iter().zip(&wanted.artifact.referents.draws).any(|(is, was)| is != was);
        for varied in [Varied::Nodes, Varied::Scenario, Varied::Seed] {
            let is_own = self.build.digest() == trace.build;
            let luck = if is_own { self.luck(trace, varied)? } else { wanted.artifact.luck_of(varied) };
            let is_untestable =
                luck.is_some_and(|luck| luck.is_too_rare() || (!knows_salts && luck.failures < luck.tries));
            if is_untestable && varied == Varied::Nodes {
                // Values that change the conversation, as random timeouts do, keep the decisions from their events. The
                // bug may be common all the same.
                let Some(fresh) = wanted.artifact.fresh_luck.filter(|luck| !luck.is_too_rare()) else {
                    return Ok(Some(Staleness::RareValues));
                };
                if self.fails_with_other_values(wanted, Varied::Everything, Some(fresh))? {
                    return Ok(Some(Staleness::OtherValues));
                }
            }
            // Many failures need all that their scenario draws. That is no reason for doubt while it draws the same.
            if is_untestable && varied == Varied::Scenario && draws_others {
                return Ok(Some(Staleness::OtherDraws));
            }
            if is_untestable && varied == Varied::Scenario && self.misses_an_aim(wanted)? {
                return Ok(Some(Staleness::OtherInputs));
            }
            if is_untestable || !knows_salts {
                continue;
            }
            if self.fails_with_other_values(wanted, varied, luck.or(wanted.artifact.luck))? {
                return Ok(Some(Staleness::OtherValues));
            }
        }
        let fresh =
            wanted.artifact.fresh_luck.filter(|luck| !luck.is_too_rare() && has_unmovable_fault(wanted));
        if fresh.is_some() && self.fails_with_other_values(wanted, Varied::Everything, fresh)? {
            return Ok(Some(Staleness::OtherValues));
        }
        Ok(self.fails_with_values_and_moves(wanted)?.then_some(Staleness::OtherValues))
    }

    /// Whether the wanted failure comes in the tries that a fix must pass after this measurement.
    pub(super) fn fails_with_other_values(
        &mut self,
        wanted: &Wanted<'_>,
        varied: Varied,
        luck: Option<Luck>,
    ) -> Result<bool, Error> {
        let (tries, mut made, mut spent) = (Tries::after(luck), 0, 0);
        while tries.go_on(made, spent) {
            made += 1;
            let (fails, cost) = self.fails_with_salt(wanted, varied, made)?;
            if fails {
                return Ok(true);
            }
            spent += cost;
        }
        Ok(false)
    }

    pub(super) fn knows_salts(&mut self, wanted: &Wanted<'_>) -> Result<bool, Error> {
        Ok(self.execute(On::First, &self.as_understood(wanted.itself()), &mut drop)?.rules >= SALTED_RULES)
    }

    /// Whether the shrunk schedule has its failure with these random values, and what finding out cost.
    fn fails_with_salt(
        &mut self,
        wanted: &Wanted<'_>,
        varied: Varied,
        number: u32,
    ) -> Result<(bool, u64), Error> {
        let attempt = wanted.salted(varied, number);
        let ending = self.execute(On::First, &attempt, &mut drop)?;
        let mut spent = cost(&ending);
        Ok((self.replay_if_own(wanted, &attempt, ending, &mut spent)?.is_some(), spent))
    }
}
