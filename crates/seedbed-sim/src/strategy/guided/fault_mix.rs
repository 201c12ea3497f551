//! What one episode does to its group: which disturbances, how often, and how many.
//!
//! Each episode leaves out some of the disturbances, since one fault can mask another's bug (swarm
//! testing; Groce et al., ISSTA 2012). Some episodes are gentle, because a liveness check ignores
//! requests that faults could have made fail.

use super::odds;
use crate::dice::Dice;
use std::time::Duration;

/// The most faults in one episode, so that nodes which answer faults with more traffic cannot flood the run.
const FAULTS_MAX: u64 = 1000;

/// Something done about one datagram.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Disturbance {
    /// Makes it as fast or as slow as the base latency allows, which is not a fault.
    ExtremeLatency,
    /// Prompts a request while it is in flight.
    CrossingRequest,
    Drop,
    /// Loses everything on its link for a while.
    Cut,
    /// Keeps it back until some later event of its pair.
    Hold,
    HoldCopy,
    Late,
    LateCopy,
    /// Delivers it, or a copy, around the deadline of one of the receiver's timers.
    AtTimer,
    /// Prompts a request around the deadline of one of the sender's timers.
    PromptAtTimer,
    /// Pauses one end, often until just past one of its timers.
    Pause,
    Restart,
    /// Keeps it, or a copy, back while one end restarts and they start talking again.
    AcrossRestart,
}

/// How often each disturbance happens in an episode that is not gentle, per thousand datagrams. They are drawn
/// independently, since a deep race needs several at once.
const RATES: [(Disturbance, u64); 13] = [
    (Disturbance::Drop, odds::DROP),
    (Disturbance::AtTimer, odds::AT_TIMER),
    (Disturbance::Hold, odds::HOLD),
    (Disturbance::Late, odds::LATE),
    (Disturbance::AcrossRestart, odds::ACROSS_RESTART),
    (Disturbance::HoldCopy, odds::HOLD_COPY),
    (Disturbance::LateCopy, odds::LATE_COPY),
    (Disturbance::ExtremeLatency, odds::EXTREME_LATENCY),
    (Disturbance::CrossingRequest, odds::CROSSING_REQUEST),
    (Disturbance::PromptAtTimer, odds::PROMPT_AT_TIMER),
    (Disturbance::Cut, odds::CUT),
    (Disturbance::Pause, odds::PAUSE),
    (Disturbance::Restart, odds::RESTART),
];

/// A gentle episode loses at most one datagram, and otherwise only varies latencies and prompts requests.
const GENTLE_RATES: [(Disturbance, u64); 3] =
    [(Disturbance::Drop, 100), (Disturbance::ExtremeLatency, 300), (Disturbance::CrossingRequest, 100)];

/// The settings of one episode, and what is left of its limits.
pub(super) struct FaultMix {
    pub length: Duration,
    /// Whether the group's traffic with outsiders is disturbed too.
    pub disturbs_outside_traffic: bool,
    /// Whether all of that traffic is lost instead.
    pub drops_outside_traffic: bool,
    /// One lateness for the whole episode, so that late copies repeat a conversation in its order.
    pub lateness: Option<Duration>,
    /// How many more requests may be prompted. A limit is needed, because the datagrams of each may prompt more.
    pub prompts: u64,
    /// How many more restarts there may be. Each costs a node all its sessions.
    pub restarts: u64,
    /// How many more faults there may be.
    faults: u64,
    /// A bit for each kind of packet that faults are aimed at.
    kinds: u64,
    /// The first `disturbance_count` apply. Every datagram of the episode reads them.
    rates: [(Disturbance, u16); RATES.len()],
    disturbance_count: usize,
}

impl FaultMix {
    pub fn draw(dice: &mut Dice, longest: Duration, disturbs_outside_traffic: bool) -> Self {
        let (faults, rates) = if dice.chance(odds::GENTLE, 1000) {
            (dice.below(2), GENTLE_RATES.to_vec())
        } else {
            let faults = if dice.chance(odds::SPARSE, 1000) { 1 + dice.below(4) } else { FAULTS_MAX };
            let vary = |(disturbance, rate)| {
                let times = if dice.chance(odds::BOOSTED, 1000) { 4 } else { 1 };
                (!dice.chance(odds::OMITTED, 1000)).then_some((disturbance, rate * times))
            };
            (faults, RATES.into_iter().filter_map(vary).collect())
        };
        let unlimited = faults == FAULTS_MAX;
        Self {
            length: dice.spread(share(longest, odds::LENGTH) / 2..share(longest, odds::LENGTH) * 2),
            disturbs_outside_traffic: disturbs_outside_traffic
                || unlimited && dice.chance(odds::DISTURB_OUTSIDE_TRAFFIC, 1000),
            drops_outside_traffic: !disturbs_outside_traffic
                && unlimited
                && dice.chance(odds::DROP_OUTSIDE_TRAFFIC, 1000),
            lateness: dice.chance(odds::FIXED_LATENESS, 1000).then(|| dice.duration(Duration::ZERO..longest)),
            prompts: 2 + dice.below(2 * odds::PROMPTS),
            restarts: 1 + dice.below(odds::RESTARTS_MAX),
            faults,
            kinds: if dice.chance(odds::SOME_KINDS, 1000) { dice.bits() } else { u64::MAX },
            rates: std::array::from_fn(|index| {
                rates
                    .get(index)
                    .map_or((Disturbance::Drop, 0), |&(disturbance, rate)| (disturbance, rate as u16))
            }),
            disturbance_count: rates.len(),
        }
    }

    /// Draws whether the disturbance at `index` happens to a datagram. `kind` numbers the datagram's kind among
    /// those seen so far.
    pub fn draw_disturbance(&mut self, index: usize, kind: usize, dice: &mut Dice) -> Option<Disturbance> {
        let (disturbance, rate) = self.rates[index];
        let is_fault = !matches!(
            disturbance,
            Disturbance::ExtremeLatency | Disturbance::CrossingRequest | Disturbance::PromptAtTimer
        );
        let barred = is_fault && (self.faults == 0 || self.kinds >> (kind % 64) & 1 == 0);
        (!barred && dice.chance(rate.into(), 1000)).then(|| {
            self.faults -= u64::from(is_fault);
            disturbance
        })
    }

    pub fn disturbance_count(&self) -> usize {
        self.disturbance_count
    }

    pub fn has(&self, disturbance: Disturbance) -> bool {
        self.rates[..self.disturbance_count].iter().any(|&(kept, _)| kept == disturbance)
    }
}

pub(super) fn share(whole: Duration, thousandths: u64) -> Duration {
    whole * thousandths as u32 / 1000
}
