//! Monitors see every event of a run, in order. Waits, windows and stock checks are all monitors.

use crate::bytes::Span;
use crate::fact::{Deed, Fact};
use crate::world::World;
use crate::{Datagram, Loss, View};
use seedbed_format::{Coverage, EventId, Failure, NodeId, VirtualTime};
use std::net::SocketAddr;
use std::time::Duration;

/// One event, for a scenario whose nodes emit `E`.
#[derive(Debug)]
pub struct Seen<'a, E> {
    /// When it happened.
    pub time: VirtualTime,
    /// Its id. A datagram's send, faults and delivery share one; a node's event has its cause's.
    pub id: EventId,
    /// For a send or a node's event, the input that the node was handling; for a duplicate, the original.
    pub cause: Option<EventId>,
    /// Where: the receiver of a delivered or lost datagram, otherwise its sender. For a partition
    /// or its healing, which happen at no node, a number beyond every node's.
    pub node: NodeId,
    /// Which boot of that node, from 1.
    pub boot: u32,
    /// What happened.
    pub what: Happening<'a, E>,
}

/// The kinds of event.
#[derive(Debug)]
pub enum Happening<'a, E> {
    /// A datagram left, with this payload.
    Sent(&'a Datagram, &'a [u8]),
    /// A datagram is being handled by its receiver.
    Delivered(&'a Datagram, &'a [u8]),
    /// A datagram was lost.
    Lost(&'a Datagram, Loss),
    /// A datagram was copied. The copy has this event's id.
    Duplicated(&'a Datagram),
    /// A datagram was given this latency, which need not lie outside the base latency's range.
    Delayed(&'a Datagram, Duration),
    /// A datagram was held back.
    Held(&'a Datagram),
    /// A timer fired, which waited for this peer.
    Timer(Option<NodeId>),
    /// A sync finished.
    Synced,
    /// The node was given a command.
    Commanded,
    /// The node emitted an event.
    Event(&'a E),
    /// The node published a value: its name and its bytes.
    Published(&'a str, &'a [u8]),
    /// The node is starting at this address.
    Booted(SocketAddr),
    /// The node crashed.
    Crashed,
    /// The node's disk was emptied.
    Wiped,
    /// The node was paused.
    Paused,
    /// The node resumed.
    Resumed,
    /// A cut began, or ended if `healed`.
    Partition {
        /// One side, sorted.
        from: &'a [NodeId],
        /// The other, sorted.
        to: &'a [NodeId],
        /// Whether datagrams from `to` still reach `from`.
        one_way: bool,
        /// Whether this is its end.
        healed: bool,
    },
}

impl<'a, E> Seen<'a, E> {
    /// The fact as monitors see it; `None` for the entries that checks themselves make.
    #[inline(always)]
    pub(crate) fn of(fact: &Fact, event: Option<&'a E>, world: &'a World) -> Option<Self> {
        let datagram = |slot| &world.flights[slot].datagram;
        let payload = |slot| world.flights[slot].payload.as_slice();
        let cut = |index: usize, healed| {
            let cut = &world.cuts.all[index];
            Happening::Partition { from: &cut.from, to: &cut.to, one_way: cut.one_way, healed }
        };
        let what = match fact.deed {
            Deed::Send(slot) => Happening::Sent(datagram(slot), payload(slot)),
            Deed::Deliver(slot) => Happening::Delivered(datagram(slot), payload(slot)),
            Deed::Lose(slot, loss) => Happening::Lost(datagram(slot), loss),
            Deed::Duplicate(slot) => Happening::Duplicated(datagram(slot)),
            Deed::Delay(slot, latency) => Happening::Delayed(datagram(slot), latency),
            Deed::Hold(slot) => Happening::Held(datagram(slot)),
            Deed::Timer(_, peer) => Happening::Timer(peer),
            Deed::Synced(_) => Happening::Synced,
            Deed::Command(_) => Happening::Commanded,
            Deed::Event(_) => Happening::Event(event?),
            Deed::Publish(name, value) => {
                Happening::Published(world.outbox.text(name), world.outbox.get(value))
            }
            Deed::Boot(address) => Happening::Booted(address),
            Deed::Crash => Happening::Crashed,
            Deed::Wipe => Happening::Wiped,
            Deed::Pause => Happening::Paused,
            Deed::Resume => Happening::Resumed,
            Deed::Partition(index) => cut(index, false),
            Deed::Heal(index) => cut(index, true),
            Deed::WindowOpen(_) | Deed::CheckHeld(_) | Deed::CheckFailed(_) => return None,
        };
        Some(Self { time: world.now, id: fact.id, cause: fact.cause, node: fact.node, boot: fact.boot, what })
    }
}

/// Watches a whole run. Add one with [`Sim::monitor`](crate::Sim::monitor).
pub trait Monitor<E>: 'static {
    /// Called once, before any event.
    fn start(&mut self, _review: &mut Review<'_>) {}

    /// Called for every event of every life of every node.
    fn observe(&mut self, seen: &Seen<'_, E>, review: &mut Review<'_>);

    /// Whether it needs sends and deliveries, which are most events. If nothing does, they are not shown.
    fn needs_traffic(&self) -> bool {
        true
    }

    /// Called when an alarm that this monitor set is due, before any event of that instant.
    fn on_alarm(&mut self, _token: u64, _review: &mut Review<'_>) {}

    /// Called once when the run has ended, however it ended, to say what was reached and exercised.
    fn report(&self, _coverage: &mut Coverage) {}
}

pub(crate) enum Effect {
    Alarm { monitor: u32, time: VirtualTime, token: u64 },
    Fail(Failure),
    Log(String, fn(Span) -> Deed),
    Retire(u32),
}

/// What a monitor can do.
pub struct Review<'a> {
    /// The state of the run.
    pub view: View<'a>,
    pub(crate) effects: &'a mut Vec<Effect>,
    pub(crate) monitor: u32,
    /// How many of the buffered facts come up to and including the one under review.
    pub(crate) position: usize,
}

impl Review<'_> {
    /// Calls [`Monitor::on_alarm`] with `token` at `time`, whether or not anything happens then.
    pub fn set_alarm(&mut self, time: VirtualTime, token: u64) {
        self.effects.push(Effect::Alarm { monitor: self.monitor, time, token });
    }

    /// Fails the run.
    ///
    /// `cause` names the way in which the check failed, without names, times or counts: failures
    /// are grouped by it and shrinking preserves it. `nodes` are those that shrinking starts from.
    #[track_caller]
    pub fn fail(&mut self, check: &str, cause: &str, message: impl Into<String>, nodes: &[NodeId]) {
        self.fail_with(Failure {
            check: check.into(),
            cause: cause.into(),
            message: message.into(),
            nodes: nodes.into(),
            location: Some(std::panic::Location::caller().into()),
        });
    }

    /// Fails the run with a failure made elsewhere, so that it points at its own check.
    pub fn fail_with(&mut self, failure: Failure) {
        self.effects.push(Effect::Fail(failure));
    }

    pub(crate) fn retire(&mut self) {
        self.effects.push(Effect::Retire(self.monitor));
    }
}
