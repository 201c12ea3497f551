//! What a test, or the application above a discovery node, can ask of it.

use serde::{Deserialize, Serialize};

use super::record::{PeerId, Record};

/// The caller's name for a command. The request or lookup that it starts reports it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u32);

/// What one node asks of another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Are you there?
    Ping,
    /// The records at these logarithmic distances from you: 1 to 256, or 0 for your own.
    FindNodes(Vec<u16>),
    /// A request in an application protocol that you do not know, which has an empty reply.
    Talk,
}

/// An order to a node. One that arrives while the node is still starting up is carried out when it is ready.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Send one request to the address in `to`, whatever else is known of that peer.
    Request {
        /// Reported in [`Origin::Command`](super::Origin::Command).
        ticket: Ticket,
        /// The peer, which is never the node itself.
        to: Record,
        /// What to ask.
        query: Query,
    },
    /// Look for the nodes closest to `target`, which may be the node's own id.
    Lookup {
        /// Reported in [`Event::LookupStarted`](super::Event::LookupStarted).
        ticket: Ticket,
        /// Where to look.
        target: PeerId,
    },
    /// Put these records in the table as if each had just answered a ping, so that they are handed on at once.
    /// Send nothing, and keep any newer record that is already stored.
    Learn(Vec<Record>),
    /// Publish a record that carries this application data, of at most [`PAYLOAD_LIMIT`](super::PAYLOAD_LIMIT)
    /// bytes.
    UpdateRecord(Vec<u8>),
}
