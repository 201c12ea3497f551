//! What one bout does to its cast: which tricks, how often, and how many.
//!
//! Each bout leaves out some of the tricks, since one fault can mask another's bug (swarm
//! testing; Groce et al., ISSTA 2012). Some bouts are gentle, because a request that a fault
//! excuses cannot fail a liveness check.

use super::{odds, share};
use crate::Dice;
use std::time::Duration;

/// The most faults in one bout, so that nodes which answer faults with more traffic cannot run away.
const FAULTS_MAX: u64 = 1000;

/// Something done about one datagram.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trick {
    /// Makes it as fast or as slow as the base latency allows, which disturbs nothing.
    Jostle,
    /// Prompts a request while it is in flight.
    Cross,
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

/// How often each trick is played in a rough bout, per thousand datagrams. They are drawn
/// independently, since a deep race needs several at once.
const RATES: [(Trick, u64); 13] = [
    (Trick::Drop, odds::DROP),
    (Trick::AtTimer, odds::AT_TIMER),
    (Trick::Hold, odds::HOLD),
    (Trick::Late, odds::LATE),
    (Trick::AcrossRestart, odds::ACROSS_RESTART),
    (Trick::HoldCopy, odds::HOLD_COPY),
    (Trick::LateCopy, odds::LATE_COPY),
    (Trick::Jostle, odds::JOSTLE),
    (Trick::Cross, odds::CROSS),
    (Trick::PromptAtTimer, odds::PROMPT_AT_TIMER),
    (Trick::Cut, odds::CUT),
    (Trick::Pause, odds::PAUSE),
    (Trick::Restart, odds::RESTART),
];

/// A gentle bout loses at most one datagram, and otherwise only stirs.
const GENTLE_RATES: [(Trick, u64); 3] = [(Trick::Drop, 100), (Trick::Jostle, 300), (Trick::Cross, 100)];

pub(super) struct Temper {
    pub length: Duration,
    /// Whether the cast's traffic with outsiders is disturbed too.
    pub wide: bool,
    /// Whether all of that traffic is lost instead.
    pub shunning: bool,
    /// One lateness for the whole bout, so that late copies repeat a conversation in its order.
    pub lateness: Option<Duration>,
    /// How many more requests may be prompted. A limit is needed, as each begets chances for more.
    pub prompts: u64,
    /// How many more restarts there may be. Each costs a node all its sessions.
    pub restarts: u64,
    faults: u64,
    /// A bit for each kind of packet that faults are aimed at.
    kinds: u64,
    rates: Vec<(Trick, u64)>,
}

impl Temper {
    pub fn draw(dice: &mut Dice, longest: Duration, wide: bool) -> Self {
        let (faults, rates) = if dice.chance(odds::GENTLE, 1000) {
            (dice.below(2), GENTLE_RATES.to_vec())
        } else {
            let faults = if dice.chance(odds::SPARSE, 1000) { 1 + dice.below(4) } else { FAULTS_MAX };
            let vary = |(trick, rate)| {
                let times = if dice.chance(odds::FAVOURED, 1000) { 4 } else { 1 };
                (!dice.chance(odds::OMITTED, 1000)).then_some((trick, rate * times))
            };
            (faults, RATES.into_iter().filter_map(vary).collect())
        };
        let rough = faults == FAULTS_MAX;
        Self {
            length: dice.spread(share(longest, odds::LENGTH) / 2..share(longest, odds::LENGTH) * 2),
            wide: wide || rough && dice.chance(odds::WIDE, 1000),
            shunning: !wide && rough && dice.chance(odds::SHUNNING, 1000),
            lateness: dice.chance(odds::STEADY, 1000).then(|| dice.duration(Duration::ZERO..longest)),
            prompts: 2 + dice.below(2 * odds::PROMPTS),
            restarts: 1 + dice.below(odds::RESTARTS_MAX),
            faults,
            kinds: if dice.chance(odds::CHOOSY, 1000) { dice.bits() } else { u64::MAX },
            rates,
        }
    }

    /// The `index`th of the bout's tricks, if it is played on this datagram, whose kind was the `kind`th seen.
    pub fn play(&mut self, index: usize, kind: usize, dice: &mut Dice) -> Option<Trick> {
        let (trick, rate) = self.rates[index];
        let is_fault = !matches!(trick, Trick::Jostle | Trick::Cross | Trick::PromptAtTimer);
        let barred = is_fault && (self.faults == 0 || self.kinds >> (kind % 64) & 1 == 0);
        (!barred && dice.chance(rate, 1000)).then(|| {
            self.faults -= u64::from(is_fault);
            trick
        })
    }

    pub fn tricks(&self) -> usize {
        self.rates.len()
    }

    pub fn has(&self, trick: Trick) -> bool {
        self.rates.iter().any(|&(kept, _)| kept == trick)
    }
}
