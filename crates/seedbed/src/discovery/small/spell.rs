//! `settles`: in a settled network, traffic and what each node holds stay within what was promised.
//!
//! A cache that fills looks like a leak until it is full. So a node whose memory grows is only suspected, and the spell
//! goes on for as long again. The node fails if it has then grown by as much once more. That also passes a table that
//! doubles once, so no step is excused: a leak into one container is nothing but such steps.
//!
//! In a crowd, a node may hold more timers, tasks and files for its peers than a leak adds in one spell. So the spell goes on
//! for as long as one of those counts keeps growing, until it stops or is over that allowance.

use super::checks::{Check, Judgement};
use super::promises::Promises;
use super::truth::Truth;
use crate::discovery::growth::{Allowance, Growth, Holding, MEMORY_GROWS, PERIOD};
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_sim::{Datagram, View};
use std::collections::BTreeMap;

/// The headers of IPv4 and UDP, so that an empty packet counts too.
const HEADERS: u64 = 28;
/// How many periods a spell lasts if no node is suspected. Growth is judged from the end of the first.
pub(super) const PERIODS: u32 = 4;

#[derive(Default)]
struct Usage {
    /// What it has sent, and the least that it has held, in the present period.
    sent: u64,
    least: Option<Holding>,
    growth: Option<Growth>,
    /// All that it had sent to groups at the last sample.
    sent_to_groups: Option<u64>,
    /// What it held when this half of the spell began, and whether a count of that grew too much in the last half.
    held_before: Option<Holding>,
    is_piling_up: bool,
    /// Its memory in the first period.
    first_bytes: Option<usize>,
    /// What its memory would be failed with.
    suspicion: Option<String>,
}

impl Usage {
    /// Ends the period with this number, from 1. If the node has grown too much, gives the cause and the message.
    fn end_period(&mut self, name: &str, number: u32, allowed: Allowance) -> Option<(&'static str, String)> {
        let least = self.least.take();
        if number.is_multiple_of(PERIODS) {
            let before = std::mem::replace(&mut self.held_before, least);
            let alone = Allowance { new_peers: 0, ..allowed };
            self.is_piling_up =
                least.zip(before).is_some_and(|(now, before)| now.piled_up(name, before, alone).is_some());
        } else if number == 1 {
            self.held_before = least;
        }
        if number > PERIODS {
            if let Some(flaw) =
                least.zip(self.growth.as_ref()).and_then(|(now, it)| now.piled_up(name, it.first, allowed))
            {
                return Some(flaw);
            }
            let message = self.suspicion.take_if(|_| number == 2 * PERIODS)?;
            let gain = least?.bytes.saturating_sub(self.growth.as_ref()?.most_bytes());
            return (gain > allowed.bytes).then(|| (MEMORY_GROWS, message + ", and then by as much again"));
        }
        let least = least?;
        if least.bytes.saturating_sub(*self.first_bytes.get_or_insert(least.bytes)) > allowed.bytes {
            let bytes = allowed.bytes;
            self.suspicion =
                Some(format!("{name}'s memory has grown by more than {bytes} bytes in the calm tail"));
        }
        let flaw = self.growth.get_or_insert(Growth::from(least)).judge(name, least, allowed);
        flaw.filter(|&(cause, _)| cause != MEMORY_GROWS)
    }
}

/// What a settled network does while it is sampled.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Load {
    /// Nothing is looked up.
    Idle,
    /// The same few lookups are made again and again, and periods end between them. Only memory and open files are
    /// judged, since a lookup may leave a timer or a task until its deadline.
    Repeats,
}

/// One spell under one load.
pub(super) struct Spell {
    load: Load,
    period_began: VirtualTime,
    periods_ended: u32,
    usage: BTreeMap<NodeId, Usage>,
}

impl Spell {
    pub fn begin(now: VirtualTime, load: Load) -> Spell {
        Spell { load, period_began: now, periods_ended: 0, usage: BTreeMap::new() }
    }

    /// Whether it must go on, to tell whether what a node holds is bounded.
    pub fn is_in_doubt(&self) -> bool {
        self.usage.values().any(|usage| usage.suspicion.is_some() || usage.is_piling_up)
    }

    /// A multicast or a broadcast is seen once for each neighbour, of which there may be none. So samples count those.
    pub fn note_sent(&mut self, datagram: &Datagram, payload: usize, view: View<'_>) {
        if !view.is_for_group(datagram) {
            self.usage.entry(datagram.from).or_default().sent += HEADERS + payload as u64;
        }
    }

    /// Looks at what each node holds.
    pub fn sample(&mut self, truth: &Truth, view: View<'_>) {
        for (node, _) in truth.live() {
            let handles = view.handles(node);
            let mut holding =
                Holding { bytes: view.live_bytes(node), files: handles.files, ..Holding::default() };
            if self.load == Load::Idle {
                (holding.timers, holding.tasks) = (view.pending_timers(node), handles.tasks);
            }
            let (usage, (count, bytes)) = (self.usage.entry(node).or_default(), view.sent_to_groups(node));
            holding.lower(&mut usage.least);
            let total = count * HEADERS + bytes;
            usage.sent += total - usage.sent_to_groups.replace(total).unwrap_or(total);
        }
    }

    /// If the period is over, judges it, and gives its mean traffic if that was idle.
    pub fn judge(&mut self, view: View<'_>, promises: &Promises, judgement: &mut Judgement) -> Option<u64> {
        let (is_idle, length) = (self.load == Load::Idle, view.now() - self.period_began);
        if length < PERIOD {
            return None;
        }
        self.period_began = view.now();
        self.periods_ended += 1;
        let (&busiest, _) = self.usage.iter().max_by_key(|(_, usage)| usage.sent)?;
        let sent: u64 = self.usage.values_mut().map(|usage| std::mem::take(&mut usage.sent)).sum();
        let (traffic, limit) = (sent / length.as_secs() / self.usage.len() as u64, promises.idle_traffic);
        judgement.exercise(Check::Settles);
        if is_idle && traffic > limit {
            judgement.fail(Check::Settles, "the network's traffic does not settle", &[busiest], || {
                let name = view.name(busiest);
                format!(
                    "an idle node sends {traffic} bytes a second, and {name} the most; the promise is {limit}"
                )
            });
        }
        // The kit does not see whom a node meets, so it may have met anyone.
        let allowance = Allowance {
            bytes: promises.memory_growth,
            count: promises.count_growth,
            new_peers: self.usage.len(),
        };
        for (&node, usage) in &mut self.usage {
            if let Some((cause, message)) = usage.end_period(view.name(node), self.periods_ended, allowance) {
                judgement.fail(Check::Settles, cause, &[node], || {
                    if is_idle { message } else { message + ", while the same lookups were repeated" }
                });
            }
        }
        is_idle.then_some(traffic)
    }
}
