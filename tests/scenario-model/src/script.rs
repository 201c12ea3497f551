//! A scenario as data. Each [`Line`] is one call to the simulator's public interface.

use std::fmt;

use seedbed_format::VirtualTime;
use seedbed_format::schedule::Impairment;
use serde::{Deserialize, Serialize};

use crate::puppet::Act;

/// A length of time, or a time counted from the start of the run, in nanoseconds.
pub type Nanos = u64;

/// A node's number.
pub type Node = u32;

/// The script's name for a gate, watch, window or monitor. It stays the same when other lines are removed.
pub type Name = u32;

/// One millisecond.
pub const MILLI: Nanos = 1_000_000;

/// A virtual time in nanoseconds.
pub fn clock(time: VirtualTime) -> Nanos {
    time.elapsed().as_nanos() as Nanos
}

/// The name of the check that a window or monitor makes.
pub fn check_name(name: Name) -> String {
    format!("rule {name}")
}

/// A scenario.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Script {
    /// What it does, in order.
    pub lines: Vec<Line>,
}

/// One call. The variants are named after the methods of `Sim`, and times count from the line's own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the simulator documents the method that each variant calls")]
pub enum Line {
    SetLinks(Links),
    SetLink {
        cut: Cut,
        least: Nanos,
        greatest: Nanos,
        loss_percent: u8,
    },
    Spare(Pattern, Vec<Fault>),
    SetLongestFault(Nanos),
    Allow(Vec<Fault>),
    Calm,
    Declare {
        after: Nanos,
        action: Declared,
    },

    Start(Puppet),
    Background {
        puppet: Puppet,
        after: Nanos,
    },
    Command(Node, Vec<Act>),
    /// A script has at most one for each node, so that the model can tell which decision is its moment.
    CommandWithin {
        node: Node,
        acts: Vec<Act>,
        span: (Nanos, Nanos),
    },
    /// It sends `SIGTERM`, for which no puppet has a handler.
    Signal(Node),
    AllowExits(Option<Nanos>),
    Crash(Node),
    Kill(Node),
    Restart(Node),
    Wipe(Node),
    Relocate(Node),
    SwapAddresses(Node, Node),
    /// Any but failed sends.
    Impair(Node, Impairment),
    Restore(Node),
    Pause(Node),
    Resume(Node),
    Partition(Cut),
    Heal,

    Gate {
        name: Name,
        treatment: Treatment,
        pattern: Pattern,
    },
    Release(Name),
    ReleaseInAnyOrder(Name),
    ReleaseOnly(Name, Pattern),
    Discard(Name),

    RunFor(Nanos),
    Wait {
        condition: Condition,
        within: Nanos,
    },
    /// A wait with a name, which ends with `at_most` if it may time out.
    NamedWait {
        name: Name,
        condition: Condition,
        within: Nanos,
        may_time_out: bool,
    },
    Watch {
        name: Name,
        condition: Condition,
    },
    Window(Box<Window>),
    Monitor(Monitor),
    AfterEach(AfterEach),
    /// Notes in the log what `Sim::view` and `Sim::held` say. See [`crate::notes`].
    Look,
}

/// The network and the disks when nothing goes wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Links {
    /// The least base latency.
    pub least: Nanos,
    /// The end of the range of base latencies.
    pub greatest: Nanos,
    /// Whether a link keeps order while reordering is not allowed.
    pub keep_order: bool,
    /// How long a sync takes.
    pub sync: Nanos,
}

/// A kind of fault that a scenario can allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "`docs/faults.md` describes each")]
pub enum Fault {
    Drop,
    Duplicate,
    Reorder,
    Delay,
    Pause,
    Partition,
    Restart,
    Wipe,
    Move,
    Prompt,
}

impl Fault {
    /// Every kind.
    pub const ALL: [Self; 10] = {
        use Fault::*;
        [Drop, Duplicate, Reorder, Delay, Pause, Partition, Restart, Wipe, Move, Prompt]
    };
}

/// A fault or a prompt that the scenario adds to the schedule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants mirror those of `Action`")]
pub enum Declared {
    Prompt { node: Node, peer: Node, value: u8 },
    Restart { node: Node, downtime: Nanos, wiped: bool, moved: bool },
    Pause { node: Node, length: Nanos },
    Partition { cut: Cut, length: Nanos },
}

/// A node to start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Puppet {
    /// Whether it runs on tokio.
    pub tokio: bool,
    /// What it does at each boot.
    pub on_boot: Vec<Act>,
}

/// Two sides, as of a partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// One side, in ascending order.
    pub from: Vec<Node>,
    /// The other side, in ascending order.
    pub to: Vec<Node>,
    /// Whether datagrams from `to` still reach `from`.
    pub one_way: bool,
}

/// What a gate does to the datagrams that it catches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants are named after the methods of `Sim`")]
pub enum Treatment {
    Hold,
    Drop,
    Duplicate,
    Delay(Nanos),
}

/// A pattern for datagrams. A field that is `None` or empty matches anything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pattern {
    /// An index into [`KINDS`](crate::puppet::KINDS).
    pub kind: Option<usize>,
    /// The least part.
    pub least_part: Option<u8>,
    /// The senders.
    pub from: Vec<Node>,
    /// The receivers.
    pub to: Vec<Node>,
    /// The two ends, in either direction.
    pub between: Option<(Node, Node)>,
    /// For a gate or a release, how many datagrams it takes at most.
    pub first: Option<u64>,
}

/// The nodes that a condition looks at. `None` is all of them.
pub type Scope = Option<Vec<Node>>;

/// Something that can hold at a moment of a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// A node in scope emits this value.
    Event(u8, Scope),
    /// Such a datagram is sent.
    Sent(Pattern),
    /// Such a datagram is delivered.
    Delivered(Pattern),
    /// A node's published value is high.
    Published(State),
    /// The node has exited. No other condition or watch has this as a part.
    Exited(Node),
    /// The gate has caught this many datagrams.
    Caught(Name, u64),
    /// The gate holds a datagram from each of these nodes.
    HoldsFrom(Name, Vec<Node>),
    /// The watch has been met.
    Watch(Name),
    /// Both have held. Neither is itself an `And` or an `Each`.
    And(Box<Condition>, Box<Condition>),
    /// Either holds. Each is an `Event`, `Sent`, `Delivered` or `Published`.
    Or(Box<Condition>, Box<Condition>),
    /// An `Event`, `Sent` or `Delivered` has held this often.
    Times(Box<Condition>, u64),
    /// Every node has a value with the name at this index, and of at least this much. It is written with `state`.
    AllHigh(usize, u8),
    /// A `state` that holds while the clock is at or after the first time, and before the second.
    Clock(Nanos, Nanos),
    /// The nodes in scope agree on the value with the name at this index. Only a wait has this.
    Agreed(usize, Scope),
    /// An `Event`, `Sent`, `Delivered`, `Published` or `Times` has held at each of these nodes.
    Each(Vec<Node>, Box<Condition>),
}

/// A test of published values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// An index into [`NAMES`](crate::puppet::NAMES).
    pub name: usize,
    /// The least value that counts as high.
    pub least: u8,
    /// Whose values count.
    pub scope: Scope,
    /// How long the value must stay high.
    pub lasting: Option<Nanos>,
}

/// A check over a stretch of time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    /// It names the check; see [`check_name`].
    pub name: Name,
    /// What must not happen.
    pub rule: Rule,
    /// What must happen.
    pub witness: Option<Condition>,
    /// When.
    pub span: Span,
}

/// What a window forbids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rule {
    /// `Sim::never` with this condition.
    Never(Condition),
    /// `Sim::always` with the opposite of this test: no value may be high.
    AlwaysLow(State),
}

/// When a window is open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants are named after the methods of `Window`")]
pub enum Span {
    During(Nanos),
    Over(Nanos, Nanos),
    /// `over` with no end.
    Onwards(Nanos),
    After(Condition, Nanos),
}

/// A monitor which demands that each `question` is followed by an `answer`, at any node, in time.
///
/// It sets an alarm at each question, and fails at the alarm if no answer has come since that question.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Monitor {
    /// It names the check; see [`check_name`].
    pub name: Name,
    /// The emitted value that asks.
    pub question: u8,
    /// The emitted value that answers.
    pub answer: u8,
    /// How long after the question the alarm is due.
    pub patience: Nanos,
    /// Whether an answer cancels the pending alarms.
    pub cancels: bool,
}

/// A demand that each `trigger` is followed in time by a `response` at the same node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AfterEach {
    /// It names the check; see [`check_name`].
    pub name: Name,
    /// The emitted value that triggers.
    pub trigger: u8,
    /// What responds.
    pub response: Response,
    /// How long after the trigger the response may come.
    pub within: Nanos,
}

/// What a node must do after a trigger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// It emits this value.
    Emits(u8),
    /// Its value with the name at this index is not 0.
    IsHigh(usize),
    /// It exits.
    Exits,
}

impl Script {
    /// The script without one line, and without the lines that use a gate or watch which has gone
    /// with it. A line that starts a node stays, since the nodes after it would be renumbered.
    pub fn without(&self, index: usize) -> Self {
        let mut gone = Vec::new();
        let mut lines = Vec::new();
        for (position, line) in self.lines.iter().enumerate() {
            let starts_a_node = matches!(line, Line::Start(_) | Line::Background { .. });
            if (position == index && !starts_a_node) || gone.iter().any(|name| line.uses(*name)) {
                gone.extend(line.defines());
            } else {
                lines.push(line.clone());
            }
        }
        Self { lines }
    }
}

impl Line {
    /// The name of the gate, watch, window or monitor that the line makes.
    pub fn defines(&self) -> Option<Name> {
        match self {
            Self::Gate { name, .. } | Self::Watch { name, .. } | Self::Monitor(Monitor { name, .. }) => {
                Some(*name)
            }
            Self::Window(window) => Some(window.name),
            _ => None,
        }
    }

    /// Whether the line uses this gate or watch.
    pub fn uses(&self, name: Name) -> bool {
        match self {
            Self::Release(gate)
            | Self::ReleaseInAnyOrder(gate)
            | Self::ReleaseOnly(gate, _)
            | Self::Discard(gate) => *gate == name,
            Self::Wait { condition, .. }
            | Self::NamedWait { condition, .. }
            | Self::Watch { condition, .. } => condition.uses(name),
            Self::Window(window) => {
                let Window { rule, witness, span, .. } = &**window;
                matches!(rule, Rule::Never(condition) if condition.uses(name))
                    || matches!(span, Span::After(opener, _) if opener.uses(name))
                    || witness.as_ref().is_some_and(|witness| witness.uses(name))
            }
            _ => false,
        }
    }
}

impl Condition {
    fn uses(&self, name: Name) -> bool {
        match self {
            Self::Caught(used, _) | Self::HoldsFrom(used, _) | Self::Watch(used) => *used == name,
            Self::And(one, other) => one.uses(name) || other.uses(name),
            _ => false,
        }
    }
}

impl fmt::Display for Script {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.lines.iter().enumerate().try_for_each(|(index, line)| writeln!(f, "{index:4}  {line:?}"))
    }
}
