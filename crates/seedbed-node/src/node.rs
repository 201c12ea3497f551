//! The state machine that a user writes.

use crate::context::Context;
use crate::message::Message;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fmt::Debug;
use std::net::SocketAddr;

impl<T: Serialize + DeserializeOwned + Debug + PartialEq + 'static> Message for T {}

/// A peer-to-peer node. Each method handles one input and returns without blocking.
///
/// In the simulator each boot has its own statics, thread-locals and heap, as a process does. A crash takes
/// them and drops nothing; the next boot starts from the configuration and whatever was synced to the disk.
pub trait Node: Sized + 'static {
    /// What every boot starts from. The simulator copies it in as bytes, as it does a [`Message`].
    type Config: Serialize + DeserializeOwned + PartialEq + 'static;
    /// What a test or an application can ask of the node.
    type Command: Message;
    /// What the node reports. Checks see these, never the node's memory.
    type Event: Message;

    /// Starts the node, for the first time or after a crash.
    fn boot(config: &Self::Config, cx: &mut Context<Self::Event>) -> Self;

    /// A datagram arrived.
    fn on_datagram(&mut self, cx: &mut Context<Self::Event>, from: SocketAddr, payload: &[u8]);

    /// A timer set with this token expired.
    fn on_timer(&mut self, _cx: &mut Context<Self::Event>, _token: u64) {}

    /// The writes made before [`Context::sync`] was called with this token are now durable.
    fn on_synced(&mut self, _cx: &mut Context<Self::Event>, _token: u64) {}

    /// A command arrived.
    fn on_command(&mut self, _cx: &mut Context<Self::Event>, _command: Self::Command) {}
}
