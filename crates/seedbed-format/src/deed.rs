//! What nodes are given and what they do, in the form in which twin runs compare it.
//!
//! Unlike the text of a [log entry](crate::log::Entry), which is for people, a deed leaves out nothing of a value. A run has
//! millions, so they travel in the [`compact`](crate::encoding::compact) encoding, one after the other. Any change to these
//! types therefore needs another [protocol version](crate::protocol::VERSION).

use std::net::SocketAddr;

use seedbed_node::{Kind, VirtualTime};
use serde::{Deserialize, Serialize};

use crate::ids::NodeId;

/// One input or output of a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deed {
    /// The position of its entry in the log.
    pub index: u64,
    /// When it happened.
    pub time: VirtualTime,
    /// Whose it is.
    pub node: NodeId,
    /// A digest of all the random words that the node has drawn so far.
    pub draws: u64,
    /// What it is.
    pub act: Act,
}

/// The kinds of deed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Act {
    /// The node was given something.
    Given(Input),
    /// It did something.
    Did(Output),
    /// It started, under this name and at this address.
    Boot(String, SocketAddr),
    /// It crashed or was killed, as the text says. The log tells an exit in this way too.
    Death(String),
    /// That crash kept the unsynced writes to the first of these, and lost those to the second.
    Kept(Vec<String>, Vec<String>),
}

/// What a node is given.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Input {
    /// A datagram or a segment.
    Datagram {
        /// Its sender.
        from: NodeId,
        /// When it was sent.
        sent: VirtualTime,
        /// Its label's kind.
        kind: Kind,
        /// Its label's part.
        part: u8,
        /// A digest of its payload.
        payload: u64,
    },
    /// A command.
    Command(Value),
    /// Anything else.
    Other {
        /// What a report calls it.
        noun: String,
        /// What must be the same in the other build.
        text: String,
        /// Whether it may cut the node's work short, or hold a thread up.
        interrupts: bool,
    },
}

/// What a node does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Output {
    /// It sent a datagram or a segment.
    Datagram(Sent),
    /// It emitted an event.
    Event(Value),
    /// It published a value under this name.
    Value(String, Value),
    /// Its process ended, as the text says.
    Exit(String),
}

/// A datagram that has left. The number of its request is left out, since that only repeats a part of its payload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    /// The node whose address it was sent to, if there is one.
    pub to: Option<NodeId>,
    /// The sender's address.
    pub source: SocketAddr,
    /// The address that it was sent to.
    pub destination: SocketAddr,
    /// Its label's kind.
    pub kind: Kind,
    /// Its label's part, and how many there are.
    pub parts: [u8; 2],
    /// A digest of its payload.
    pub payload: u64,
    /// The payload's length.
    pub length: u32,
}

/// An event, a command or a published value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Value {
    /// All that it hands to serde, with the names of its fields and variants, in the notation of `Debug`.
    pub tree: String,
    /// A digest of its bytes.
    pub bytes: u64,
    /// The start of its text in the log, unless that is its tree. It only serves to name a difference.
    pub text: Option<String>,
}

impl Value {
    /// How many bytes of its text are kept.
    pub const TEXT_MAX: usize = 256;

    /// The start of its text.
    pub fn text(&self) -> &str {
        let text = self.text.as_ref().unwrap_or(&self.tree);
        &text[..text.floor_char_boundary(Self::TEXT_MAX)]
    }
}

/// What twin runs need of a whole log besides its hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labels {
    /// A digest of the kinds and parts of all datagrams, and of the fields and variants of all events and values, in order.
    /// The log's hash leaves those names out.
    pub digest: u64,
    /// How many [outputs](Output) the nodes had.
    pub outputs: u64,
}
