//! The language of puppets: nodes that do exactly what they are told.
//!
//! A puppet's configuration, each of its commands and each datagram is a list of [`Act`]s. So the
//! model knows what a node will do without running it.

use std::net::SocketAddr;

use seedbed_format::{Kind, Label};
use serde::{Deserialize, Serialize};

use crate::script::{MILLI, Nanos, Node};

/// The names under which puppets publish values.
pub const NAMES: [&str; 2] = ["x", "y"];

/// The names under which puppets write to their disks.
pub const KEYS: [&str; 2] = ["a", "b"];

/// The kinds of datagram that puppets send.
pub const KINDS: [Kind; 2] = [Kind::new("Red"), Kind::new("Blue")];

/// Puppets emit values below this.
pub const VALUES: u8 = 8;

/// The port on which every node listens.
pub const PORT: u16 = 9000;

/// One thing that a puppet does. Timers and syncs take their tokens from one count, from 0 at each boot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Act {
    /// Emits [`Event::Value`].
    Emit(u8),
    /// Publishes a value.
    Publish {
        /// An index into [`NAMES`].
        name: usize,
        /// The value.
        value: u8,
    },
    /// Sends a datagram. A tokio puppet sends none to its own address, since that would never reach the simulator.
    Send(Address, Message),
    /// Sets a timer.
    SetTimer {
        /// Its delay.
        after: Nanos,
        /// Whose answer it waits for. A tokio puppet cannot say.
        peer: Option<Address>,
        /// What to do when it fires.
        then: Vec<Act>,
    },
    /// Cancels the timer that was set last.
    CancelTimer,
    /// Writes to the disk.
    Write {
        /// An index into [`KEYS`].
        key: usize,
        /// The value.
        value: u8,
    },
    /// Syncs the disk, and does these things once the sync has finished. A tokio puppet ignores this
    /// while it awaits another sync.
    Sync(Vec<Act>),
}

/// An address that a node has, had, or may never have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    /// The node's number.
    pub node: Node,
    /// How often the node must have moved to be there.
    pub moves: u8,
    /// The port.
    pub port: u16,
}

impl Address {
    /// Where a node listens until it moves.
    pub fn of(node: Node) -> Self {
        Self { node, moves: 0, port: PORT }
    }

    /// The address as `docs/internals/network.md` spells it.
    pub fn socket_address(self) -> SocketAddr {
        ([10, (self.node / 256) as u8, self.node as u8, 1 + self.moves], self.port).into()
    }
}

/// The contents of a datagram.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// An index into [`KINDS`].
    pub kind: usize,
    /// Which of three parts it is.
    pub part: u8,
    /// What the receiver does.
    pub then: Vec<Act>,
}

impl Message {
    /// The payload that carries it.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a message can be encoded")
    }

    /// The message in a payload.
    pub fn decode(payload: &[u8]) -> Self {
        postcard::from_bytes(payload).expect("only puppets send datagrams")
    }

    /// The label that it is sent with.
    pub fn label(&self) -> Label {
        Label::new(KINDS[self.kind]).part(self.part, 3)
    }
}

/// The command that a prompt stands for: ask `peer` to emit `value` and answer, and wait for that.
pub fn prompted(node: Node, peer: Node, value: u8) -> Vec<Act> {
    let answer = Act::Send(Address::of(node), Message { kind: 1, part: 1, then: Vec::new() });
    let request = Message { kind: 0, part: 1, then: vec![Act::Emit(value), answer] };
    let timeout = Act::SetTimer { after: 100 * MILLI, peer: Some(Address::of(peer)), then: Vec::new() };
    vec![Act::Send(Address::of(peer), request), timeout]
}

/// What a puppet emits. Each input but a command starts with an event that says what the node was given.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// It was told to emit this.
    Value(u8),
    /// It booted.
    Booted {
        /// What it read under each of the [`KEYS`].
        disk: [Option<u8>; KEYS.len()],
        /// What its clock read.
        clock: Nanos,
    },
    /// It was given a datagram.
    Received {
        /// The sender's address.
        from: SocketAddr,
        /// What its clock read.
        clock: Nanos,
    },
    /// The timer with this token fired.
    Fired(u64),
    /// The sync with this token finished.
    Synced(u64),
}
