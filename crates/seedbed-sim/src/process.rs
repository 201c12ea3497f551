//! A node as the simulator sees it: bytes in, bytes out.

use crate::Port;
use postcard::de_flavors::Slice;
use seedbed_node::{Context, Message, Node, Stage, Transport};
use serde::{Deserialize, Serialize};
use std::mem::ManuallyDrop;
use std::net::SocketAddr;

/// One input for a process.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Input<'a> {
    /// Start, for the first time or after a crash.
    Boot,
    /// A datagram for any port of the node's address, in IPv4 or mapped IPv6 form.
    Datagram {
        /// The sender's address.
        from: SocketAddr,
        /// The address that it was sent to.
        to: SocketAddr,
        /// Its bytes.
        payload: &'a [u8],
    },
    /// The timer with this token expired.
    Timer(u64),
    /// The sync with this token finished.
    Synced(u64),
    /// A command, encoded with postcard.
    Command(&'a [u8]),
}

/// Every life of one node.
pub trait Process {
    /// Handles one input. Called inside [`Host::activate`](crate::Host::activate).
    fn handle(&mut self, input: Input<'_>, port: &mut Port<'_>);

    /// Forgets the present life without running any of its code. The next input is a boot.
    fn crash(&mut self);

    /// Unused.
    fn prefetches(&self) -> bool {
        false
    }

    /// Unused.
    fn prefetch(&self, _from: SocketAddr, _stage: Stage) {}
}

/// A type of node that a scenario can start. Every [`Node`] is one.
pub trait Launch: 'static {
    /// What every boot starts from.
    type Config;
    /// What a test can ask of it.
    type Command: Message;
    /// What it reports.
    type Event: Message;

    /// A process that has not booted yet.
    fn process(config: Self::Config) -> Box<dyn Process>;
}

impl<N: Node> Launch for N {
    type Config = N::Config;
    type Command = N::Command;
    type Event = N::Event;

    fn process(config: N::Config) -> Box<dyn Process> {
        Box::new(Hosted::<N>::new(config))
    }
}

/// A [`Node`] as a [`Process`].
pub struct Hosted<N: Node> {
    /// Never dropped: a crash runs no `Drop` code, which could show through a static.
    life: Option<ManuallyDrop<N>>,
    scratch: Vec<u8>,
    config: N::Config,
}

impl<N: Node> Hosted<N> {
    /// A process that has not booted yet.
    pub fn new(config: N::Config) -> Self {
        Self { config, life: None, scratch: Vec::with_capacity(64) }
    }
}

impl<N: Node> Process for Hosted<N> {
    fn handle(&mut self, input: Input<'_>, port: &mut Port<'_>) {
        if matches!(input, Input::Datagram { to, .. } if to.port() != port.address().port()) {
            return port.refuse_datagram();
        }
        let cx = &mut Context::new(port, &mut self.scratch);
        match (input, &mut self.life) {
            (Input::Boot, life) => *life = Some(ManuallyDrop::new(N::boot(&self.config, cx))),
            (_, None) => unreachable!("the simulator gives a node that is down nothing but a boot"),
            (Input::Datagram { from, payload, .. }, Some(node)) => node.on_datagram(cx, from, payload),
            (Input::Timer(token), Some(node)) => node.on_timer(cx, token),
            (Input::Synced(token), Some(node)) => node.on_synced(cx, token),
            (Input::Command(bytes), Some(node)) => node.on_command(cx, decode(bytes)),
        }
    }

    fn crash(&mut self) {
        self.life = None;
    }
}

pub(crate) fn encode(message: &impl Message) -> Vec<u8> {
    postcard::to_stdvec(message).expect("commands must be encodable with postcard")
}

pub(crate) fn decode<T: Message>(bytes: &[u8]) -> T {
    let mut reader = postcard::Deserializer::from_bytes(bytes);
    let message = T::deserialize(&mut reader);
    check_decoded(&message, reader);
    message.expect("it was checked")
}

/// Lends out a decoded message. Moving one that was just written in small pieces would stall the processor.
#[inline(always)]
pub(crate) fn with_decoded<T: Message>(bytes: &[u8], visit: impl FnOnce(&T)) {
    let mut reader = postcard::Deserializer::from_bytes(bytes);
    let message = T::deserialize(&mut reader);
    visit(check_decoded(&message, reader));
}

#[inline(always)]
fn check_decoded<'a, 'b, T>(
    message: &'a postcard::Result<T>,
    reader: postcard::Deserializer<'b, Slice<'b>>,
) -> &'a T {
    let name = std::any::type_name::<T>();
    match message {
        Ok(message) if matches!(reader.finalize(), Ok([])) => message,
        Ok(_) => panic!("cannot read these bytes as `{name}`: they hold more than that"),
        Err(error) => panic!("cannot read these bytes as `{name}`: {error}"),
    }
}
