//! What tokio code cannot get from tokio: commands, events, the disk, and labels for its datagrams.

use std::marker::PhantomData;
use std::net::SocketAddr;

use seedbed_node::{ValueType, VirtualTime};
use serde::Serialize;

use super::classifier::Classifier;
use super::machine::Machine;
use super::{TokioNode, decode, encode};

/// A [`TokioNode`]'s connection to the scenario. Copy it into any task.
pub struct Link<T>(PhantomData<fn() -> T>);

impl<T> Clone for Link<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Link<T> {}

impl<T: TokioNode> Link<T> {
    pub(super) fn new() -> Self {
        Self(PhantomData)
    }

    /// Where peers look for this boot of the node. It owns every port of that IP address, in its
    /// IPv4 and its mapped IPv6 form.
    pub fn address(self) -> SocketAddr {
        Machine::current().with_port(|port| port.address())
    }

    /// The virtual time.
    pub fn now(self) -> VirtualTime {
        Machine::current().with_port(|port| port.now())
    }

    /// The next command from the scenario. It is safe to use in `select!`.
    pub async fn command(self) -> T::Command {
        decode(&until(|machine| machine.commands.borrow_mut().pop_front()).await)
    }

    /// Reports an event.
    pub fn emit(self, event: &T::Event) {
        let event = encode(event);
        Machine::current().with_port(|port| port.emit(&event));
    }

    /// Shows a piece of state to checks, until it is published again or the node goes down.
    pub fn publish(self, name: &str, value: &impl Serialize) {
        let (value_type, value) = (ValueType::of(value), encode(value));
        Machine::current().with_port(|port| port.publish_typed(name, &value, value_type));
    }

    /// The value last written to the simulated disk under `name`.
    pub fn read(self, name: &str) -> Option<Vec<u8>> {
        Machine::current().with_port(|port| port.read(name).map(<[u8]>::to_vec))
    }

    /// Replaces a value on the disk. A crash undoes it until a [`sync`](Self::sync) has finished.
    pub fn write(self, name: &str, value: &[u8]) {
        Machine::current().with_port(|port| port.write(name, value));
    }

    /// Makes the writes so far durable, which takes virtual time.
    pub async fn sync(self) {
        let token = Machine::current().syncs_started.get() + 1;
        Machine::current().syncs_started.set(token);
        Machine::current().with_port(|port| port.sync(token));
        until(|machine| (machine.syncs_finished.get() >= token).then_some(())).await;
    }

    /// Has `classifier` label what the node sends from now on.
    pub fn classify_with(self, classifier: impl Classifier) {
        Machine::current().classifier.replace(Some(Box::new(classifier)));
    }
}

/// Waits for `ready` to give a value. Nothing can happen between the test and the wait, because
/// inputs arrive only while every task is suspended.
async fn until<R>(ready: impl Fn(&Machine) -> Option<R>) -> R {
    loop {
        if let Some(value) = ready(Machine::current()) {
            return value;
        }
        let notified = Machine::current().notify.notified();
        notified.await;
    }
}
