//! What a strategy is asked, and the moves with which it answers.

use seedbed_format::schedule::{Fate, Stall, Step, Trigger};
use seedbed_format::{EventId, NodeId, VirtualTime};

use super::view::{HandledEvent, Outgoing, RunView};

/// Chooses the faults of one run.
///
/// A strategy only proposes [moves](Move). The simulator drops or shortens those that the scenario does not allow, and
/// records the rest as the run's schedule. Replay and shrinking use that schedule, and never call the strategy.
///
/// A strategy must depend only on what it is shown and on the [`Dice`](crate::Dice) that it was made with. It never sees a
/// payload or a node's events.
///
/// # Order of calls
///
/// 1. [`on_wake`](Self::on_wake) is called at time zero, when the scenario allows new faults, and when a
///    [`Move::Wake`] is due.
/// 2. When a node handles an event, [`on_send`](Self::on_send) is called for each datagram that it sends, in order.
///    Datagrams that a gate takes, or that go to no node's address, are left out.
/// 3. [`after_event`](Self::after_event) is then called for that event, before any other event is handled.
///
/// The last two are called only once the scenario has allowed a fault or left a command's moment open. While it allows
/// [`Faults::PREEMPT`](crate::Faults::PREEMPT), [`before_event`](Self::before_event) comes before them.
///
/// # When a strategy may act
///
/// A strategy acts only inside these calls, and cannot change what has already happened. While faults are allowed,
/// a move may affect any node at the same instant, so no node's next input is certain until the call has returned.
/// While none is allowed, the only moves that have an effect on nodes are [`Move::Command`] and the
/// [release](Move::Release) of a datagram that is already held. The built-in strategies release one only after one of its two ends has booted, or has
/// handled a datagram from the other end or a timer that waited for it. Other strategies may do so after any event.
pub trait Strategy {
    /// A node is about to handle an event. The only move that can be made here is [`Move::Stall`].
    fn before_event(&mut self, _event: &HandledEvent, _view: &dyn RunView, _moves: &mut Vec<Move>) {}

    /// A node is sending a datagram. It arrives after the base latency unless a [`Move::Fate`] says otherwise.
    fn on_send(&mut self, _datagram: &Outgoing, _view: &dyn RunView, _moves: &mut Vec<Move>) {}

    /// A node has handled an event, and the fates of the datagrams that it sent have been decided.
    fn after_event(&mut self, _event: &HandledEvent, _view: &dyn RunView, _moves: &mut Vec<Move>) {}

    /// The run has begun, the scenario has allowed faults, or a [`Move::Wake`] is due.
    fn on_wake(&mut self, _view: &dyn RunView, _moves: &mut Vec<Move>) {}
}

/// Something that a strategy asks the simulator to do.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Move {
    /// Drops, delays, holds or copies the datagram that is being sent. Only [`Strategy::on_send`] may make this move.
    ///
    /// The datagram meets the first fate that is allowed, and has at most one copy. To hold it until a later
    /// [`Release`](Self::Release), give it [`Arrival::Behind`](super::Arrival::Behind) with no event.
    Fate(Fate),
    /// Lets a held datagram arrive just after the event that has been handled. It does nothing if the datagram is no
    /// longer held. Only [`Strategy::after_event`] may make this move.
    Release(EventId),
    /// Restarts, pauses or partitions nodes or makes a disk misbehave, at a time or after an event. Draw the step's id from the dice.
    Step(Step),
    /// Prompts a node. The scenario's [`Prompter`](crate::Prompter) invents the request when its moment comes.
    Prompt {
        /// The root of the ids of the events that it causes. Draw it from the dice.
        id: EventId,
        /// When the node is prompted.
        when: Trigger,
        /// The node.
        node: NodeId,
        /// The node that it should contact. Without one, it does something of its own.
        peer: Option<NodeId>,
        /// Random bits from which the prompter invents the request.
        draw: u64,
    },
    /// Asks for a call of [`Strategy::on_wake`] at this time.
    Wake(VirtualTime),
    /// Stalls a thread during the event that is about to be handled. It does nothing unless the turn reaches that point.
    /// Only [`Strategy::before_event`] may make this move.
    Stall(Stall),
    /// As [`Step`](Self::Step), for a restart, pause or partition that is meant to outlast the nodes' timers. It does
    /// nothing unless the run [allows one](RunView::allows_long_outage) when its moment comes.
    LongOutage(Step),
    /// Gives a [pending command](RunView::commands) another moment. It does nothing unless that lies in the command's
    /// span, and after the present.
    Command {
        /// The node that is to be given the command.
        node: NodeId,
        /// The command.
        id: EventId,
        /// Its new moment.
        at: VirtualTime,
    },
}
