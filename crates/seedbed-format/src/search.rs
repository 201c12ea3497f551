//! What an attempt tells an exhaustive search, and what the search says of itself when it ends.
//!
//! An attempt of a search follows an ordinary schedule, and describes itself as a [`Path`]: what happened, in order,
//! and what else could have happened at each point. The runner makes the next schedules from that.

use crate::ids::{EventId, NodeId};
use crate::schedule::{Action, Decision};
use seedbed_node::VirtualTime;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

/// How far an exhaustive search goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchLimits {
    /// The most faults that it places in one attempt. The default is one.
    pub faults: u32,
    /// A search that needs more attempts than this is cut short. The default is 100,000.
    pub attempts: u64,
}

impl Default for SearchLimits {
    fn default() -> Self {
        Self { faults: 1, attempts: 100_000 }
    }
}

/// One attempt, as an exhaustive search sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Path {
    /// What happened. The first has the input [`Pending::START`], and the last ended the attempt.
    pub transitions: Vec<Transition>,
    /// The scenario's limits.
    pub limits: SearchLimits,
    /// When the last event that the search orders happened.
    pub searched_until: VirtualTime,
    /// A hash of the order of the events that began no transition.
    #[serde(default)]
    pub later_order: u64,
    /// The kinds of fault that were allowed in that part, and that a search can place.
    pub faults: BTreeSet<String>,
    /// What the scenario leaves open and a search cannot vary, as clauses.
    pub gaps: BTreeSet<String>,
    /// Whether the attempt was too large to describe, or took a fault that it had not offered. It then has no transitions.
    pub is_lost: bool,
}

/// One event that was due, with all that followed from it before the next one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transition {
    /// The id of the [`Pending`] event.
    pub input: EventId,
    /// When it happened in this attempt.
    #[serde(default)]
    pub time: VirtualTime,
    /// How long it took. Only one that includes a part of the run that is not searched takes any time.
    pub duration: Duration,
    /// What its order can matter to.
    pub footprint: Footprint,
    /// The choices that it made, in order.
    pub choices: Vec<Choice>,
    /// The events that it made pending.
    pub created: Vec<Pending>,
    /// The other pending events that it took away.
    pub cancelled: Vec<EventId>,
    /// What the runtimes that had a turn in it may be hiding.
    #[serde(default)]
    pub hidden: Vec<Hidden>,
    /// Whether its input is a timer, and the node sent and reported nothing.
    #[serde(default)]
    pub is_silent: bool,
    /// Whether the attempt ended with it.
    pub is_last: bool,
}

/// Timers that a runtime may have, and has not shown because it has had an earlier one ever since they were set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hidden {
    /// The timer that it shows.
    pub behind: EventId,
    /// The input of a transition from which they count.
    pub anchor: EventId,
    /// None of them is due before this time of the attempt.
    pub until: VirtualTime,
}

/// What a transition touched. Two transitions whose footprints do not overlap have the same result in either order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Footprint {
    /// Only its own node.
    Node,
    /// Its node, and state that a monitor may read later, such as a published value. Two of these do not overlap.
    Readable,
    /// Its node, and a wait, window, monitor or gate.
    Observed,
    /// Everything, as when the scenario's own code runs.
    World,
}

/// A point at which an attempt could have decided otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Choice {
    /// For each option, the decision that selects it, if it needs one.
    pub options: Vec<Option<Decision>>,
    /// The index of the option that was taken.
    pub taken: usize,
    /// Whether every option but the first is a fault.
    pub is_fault: bool,
    /// If times decide it, the pending event that is due later under the first option, and at this very instant under the
    /// second.
    #[serde(default)]
    pub tie: Option<EventId>,
}

/// An event that is yet to happen, and the times at which it can.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pending {
    /// No other pending event has this id at the same time.
    pub id: EventId,
    /// The node at which it happens, if there is just one.
    pub node: Option<NodeId>,
    /// The input of the transition from which its times count.
    pub anchor: EventId,
    /// If the user's code may have worked out its deadline from an earlier time, the anchors that it could have instead.
    #[serde(default)]
    pub other_anchors: Vec<EventId>,
    /// Whether it is the timer of a runtime, which rounds its deadlines to milliseconds.
    #[serde(default)]
    pub is_rounded: bool,
    /// By how much that rounding can make it earlier and later, at other times of its node's turns.
    #[serde(default)]
    pub leeway: [Duration; 2],
    /// The soonest that it can happen.
    pub earliest: Duration,
    /// It must happen by then, or at once if that has passed when it is created. `None` if it need never happen.
    pub latest: Option<Duration>,
    /// The datagram that it must follow, on a link that keeps order. That can hold it up beyond `latest`.
    pub behind: Option<EventId>,
    /// Another that it must follow, because a gate has given the two one latency.
    #[serde(default)]
    pub also_behind: Option<EventId>,
    /// Its place among the events of one instant.
    pub precedence: Precedence,
    /// Whether the events of the queue that share an instant come in the order of their ids while it is pending.
    #[serde(default)]
    pub leaves_ties_to_seed: bool,
    /// How a schedule sets its time.
    pub timing: Timing,
}

impl Pending {
    /// The start of the run.
    pub const START: Self = Self {
        id: EventId(0),
        node: None,
        anchor: EventId(0),
        other_anchors: Vec::new(),
        is_rounded: false,
        leeway: [Duration::ZERO; 2],
        earliest: Duration::ZERO,
        latest: Some(Duration::ZERO),
        behind: None,
        also_behind: None,
        precedence: Precedence::Queue,
        leaves_ties_to_seed: false,
        timing: Timing::Fixed,
    };

    /// The datagrams that it must follow.
    pub fn ahead(&self) -> impl Iterator<Item = EventId> {
        self.behind.into_iter().chain(self.also_behind)
    }

    /// Whether it is a fault that the search may place.
    pub fn is_fault(&self) -> bool {
        matches!(self.timing, Timing::Fault(_))
    }
}

/// Events of one instant happen in this order. A schedule can change only the order of those in the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Precedence {
    /// The end of something that no entry marks, such as a NAT's mapping, with its id.
    Expiry(u64),
    /// An alarm, with its monitor, its token and its serial number.
    Alarm(u64, u64, u64),
    /// The time until which the scenario lets the world run.
    Limit,
    /// A datagram, a timer or anything else in the queue.
    Queue,
    /// The deadline of a wait.
    Deadline,
}

/// How a schedule sets the time of a pending event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Timing {
    /// It cannot. The event follows its anchor after a fixed time, as a timer does.
    Fixed,
    /// By the latency of a datagram.
    Latency {
        /// The id of its send.
        datagram: EventId,
        /// Its sender.
        from: NodeId,
        /// Its receiver.
        to: NodeId,
        /// How long after the anchor it was sent.
        sent: Duration,
        /// Whether the event is the arrival of its copy.
        is_copy: bool,
    },
    /// By a step with this action, which is a fault.
    Fault(Action),
    /// By the length of the fault that is its anchor, since it is that fault's end.
    EndOfFault,
    /// By the moment of a command to this node, whose span begins at the event's earliest time.
    Moment(NodeId),
}

/// What an exhaustive search covered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchSummary {
    /// How many attempts it made to try every order.
    pub attempts: u64,
    /// How many more it made, to try those orders at other times.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub retimed: u64,
    /// How many of either kind failed.
    pub failed: u64,
    /// The most faults that it placed in one attempt.
    pub faults: u32,
    /// The kinds of those faults.
    pub kinds: BTreeSet<String>,
    /// The latest virtual time at which any attempt's searched part ended.
    pub until: VirtualTime,
    /// What it left out, as clauses. There are none if it is complete.
    pub gaps: BTreeSet<String>,
    /// What its attempts at other times covered, if it made any. Releases before 0.4.0 did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sampling: Option<Sampling>,
}

/// Exactly what a search tried of the times, which it can only sample.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sampling {
    /// How many orders it followed to the end of the run.
    pub orders: u64,
    /// How many of those it tried again. It found no other times for the rest.
    pub retimed_orders: u64,
    /// How many attempts lay halfway between two whose events differed.
    pub halvings: u64,
    /// Between how many more such pairs it tried nothing.
    pub unhalved: u64,
    /// How many attempts showed a new order of a runtime's wakes. They were judged, and not searched on from.
    pub unfollowed: u64,
}

impl fmt::Display for Sampling {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { orders, retimed_orders, halvings, unhalved, unfollowed } = *self;
        let plural = if orders == 1 { "" } else { "s" };
        write!(f, "it tried {retimed_orders} of its {orders} order{plural} again")?;
        if retimed_orders < orders {
            write!(f, ", and found no other times for the rest")?;
        }
        if halvings > 0 {
            write!(f, "; {halvings} of those attempts lay halfway between two that differed")?;
        }
        if unhalved > 0 {
            write!(f, ", and it tried nothing between {unhalved} more such pairs")?;
        }
        if unfollowed > 0 {
            write!(f, "; in {unfollowed} a runtime woke in a new order, which it judged and did not vary")?;
        }
        Ok(())
    }
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

impl SearchSummary {
    /// Whether it left nothing out.
    pub fn is_complete(&self) -> bool {
        self.gaps.is_empty()
    }
}

impl fmt::Display for SearchSummary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let joined = |set: &BTreeSet<String>, by| set.iter().cloned().collect::<Vec<_>>().join(by);
        let Self { attempts, retimed, failed, faults, kinds, until, gaps, sampling } = self;
        let (state, verb) = if self.is_complete() {
            ("ended with every order tried,", "tried")
        } else {
            ("is not complete", "was to try")
        };
        let plural = if *attempts == 1 { "" } else { "s" };
        write!(f, "The search {state} after {attempts} attempt{plural}")?;
        if *retimed > 0 {
            write!(f, " and {retimed} more at other times")?;
        }
        write!(f, ", of which {failed} failed")?;
        if !gaps.is_empty() {
            write!(f, ": {}", joined(gaps, "; "))?;
        }
        write!(
            f,
            ". It {verb} every choice, and every order of datagrams and timers that the links allow, with "
        )?;
        match faults {
            _ if kinds.is_empty() || *faults == 0 => write!(f, "no fault")?,
            1 => write!(f, "at most one fault ({})", joined(kinds, ", "))?,
            _ => write!(f, "at most {faults} faults ({})", joined(kinds, ", "))?,
        }
        let times = match sampling {
            Some(sampling) => format!("Times were only sampled: {sampling}"),
            None if *retimed > 0 => "Times were only sampled".into(),
            None => "Each order was tried at one set of times".into(),
        };
        write!(
            f,
            ", in the searched part of the run, which ended by {until}. {times}. \
             The seed chose random draws and the order of threads."
        )
    }
}
