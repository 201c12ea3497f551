//! The pluggable world around a node. Nodes use it through a [`Context`](crate::Context).

use std::fmt::Display;
use std::net::SocketAddr;

use crate::label::Label;
use crate::misconduct::Misconduct;
use crate::time::VirtualTime;
use crate::value_type::ValueType;

/// Sends datagrams, which may be lost, repeated, delayed or reordered.
pub trait Transport {
    /// Where peers reach this boot of the node.
    fn address(&self) -> SocketAddr;
    /// Sends one datagram.
    fn send(&mut self, to: SocketAddr, payload: &[u8], label: Label);
    /// How the node is to mistreat its peers now. Only the simulator asks that of a node.
    fn misconduct(&self) -> Option<Misconduct> {
        None
    }
}

/// Names a timer that was set, in order to cancel it. Its value means something only to the driver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TimerId(pub u64);

/// Tells the time and sets timers.
pub trait Clock {
    /// The time at which the node was given its present input.
    fn now(&self) -> VirtualTime;
    /// Calls `on_timer(token)` at `deadline`. `peer` says whose answer the timer waits for.
    fn set_timer(&mut self, deadline: VirtualTime, token: u64, peer: Option<SocketAddr>) -> TimerId;
    /// Cancels a timer. One that has fired or was cancelled before is ignored.
    fn cancel_timer(&mut self, timer: TimerId);
}

/// Gives random bytes.
pub trait Entropy {
    /// Fills `bytes`.
    fn fill_random(&mut self, bytes: &mut [u8]);
}

/// Stores named values. A crash may lose or keep each write that no finished sync covers.
pub trait Disk {
    /// The value last written under `name`, synced or not.
    fn read(&mut self, name: &str) -> Option<&[u8]>;
    /// Replaces the value under `name`, as a whole.
    fn write(&mut self, name: &str, value: &[u8]);
    /// Starts making the writes so far durable, and calls `on_synced(token)` once they are.
    fn sync(&mut self, token: u64);
}

/// Receives what a node reports, encoded with postcard.
pub trait Observer {
    /// Something happened.
    fn emit(&mut self, event: &[u8]);
    /// The value called `name` is now `value`, until it is published again or the node goes down.
    fn publish(&mut self, name: &str, value: &[u8]);
    /// [`publish`](Self::publish) with the value's type, for a driver that guards its readers against a wrong one.
    /// `text` shows the value, for a driver that keeps a log.
    fn publish_typed(
        &mut self,
        name: &str,
        value: &[u8],
        _value_type: ValueType<'static>,
        _text: &dyn Display,
    ) {
        self.publish(name, value);
    }
    /// The same for the simulator, which is told whether the value's decoded copy equals it.
    #[doc(hidden)]
    fn publish_checked(
        &mut self,
        name: &str,
        value: &[u8],
        value_type: ValueType<'static>,
        text: &dyn Display,
        _is_intact: bool,
    ) {
        self.publish_typed(name, value, value_type, text);
    }
}

/// A driver need not implement this. It has no methods, and is here so that those which do still compile.
#[doc(hidden)]
pub trait Memo {}

/// Everything that a node needs.
pub trait Driver: Transport + Clock + Entropy + Disk + Observer {}

impl<T: Transport + Clock + Entropy + Disk + Observer + ?Sized> Driver for T {}
