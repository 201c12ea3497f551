//! The terms in which schedules and logs describe TCP.

use serde::{Deserialize, Serialize};
use std::fmt;

/// The kinds of a TCP connection's flights, for patterns such as `packet!(tcp::Syn)`.
#[allow(non_upper_case_globals)]
pub mod tcp {
    use seedbed_node::Kind;

    /// A dial.
    pub const Syn: Kind = Kind::new("tcp::Syn");
    /// The answer to a dial, which connects the dialler.
    pub const SynAck: Kind = Kind::new("tcp::SynAck");
    /// The end of the handshake, after which the connection can be accepted. No other acknowledgement is a flight.
    pub const Ack: Kind = Kind::new("tcp::Ack");
    /// The bytes of one write, or as many of them as the receiver has room for.
    pub const Data: Kind = Kind::new("tcp::Data");
    /// The end of one direction's bytes.
    pub const Fin: Kind = Kind::new("tcp::Fin");
    /// A refusal or a reset.
    pub const Rst: Kind = Kind::new("tcp::Rst");
    /// The news that a reader has made room in a buffer that was nearly full.
    pub const Window: Kind = Kind::new("tcp::Window");
    /// A keepalive, or a blocked writer's question whether there is room.
    pub const Probe: Kind = Kind::new("tcp::Probe");
}

/// The numbers in the header of a TCP segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TcpHeader {
    /// The number of its first byte.
    pub sequence: u32,
    /// The number of the next byte that its sender expects, or 0 if it acknowledges nothing.
    pub acknowledged: u32,
}

/// A fault that only a flight of TCP can meet. It comes on top of the flight's loss or delay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamFault {
    /// This many of its bytes arrive ahead of the rest.
    Split(u32),
    /// Its connection is reset just after it has left.
    Reset,
    /// The connection that it opens has the smallest buffers that Linux allows, at both ends.
    SmallBuffers,
}

/// What a node learns of its connections at another moment than a flight's delivery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StreamNews {
    /// Something arrived earlier, as during a pause.
    Arrival,
    /// A peer has acknowledged what the node sent.
    Acknowledgement,
    /// One of TCP's own timers has fired.
    Timer,
    /// A fault or the scenario has reset a connection.
    Reset,
    /// Its interface has another address or MTU.
    Interface,
    /// Its calendar has stepped, and it has waited until a time of that.
    Calendar,
}

impl fmt::Display for StreamFault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Split(at) => write!(f, "split after byte {at}"),
            Self::Reset => f.write_str("followed by a reset"),
            Self::SmallBuffers => f.write_str("given small buffers"),
        }
    }
}

impl fmt::Display for StreamNews {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Arrival => "noticed what had arrived over TCP",
            Self::Acknowledgement => "learnt that its bytes had been acknowledged",
            Self::Timer => "was woken by a timeout of TCP",
            Self::Reset => "learnt that a connection was reset",
            Self::Interface => "could learn that its interface had changed",
            Self::Calendar => "could learn that its calendar had stepped",
        })
    }
}
