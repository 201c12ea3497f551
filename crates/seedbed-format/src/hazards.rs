//! The terms in which schedules and logs describe a hostile network and an unreliable machine.

use seedbed_node::Misconduct;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use crate::bottleneck::Bottleneck;
use crate::ids::NodeId;

/// A change to a datagram's bytes that its checksum does not catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Damage {
    /// Keeps only this many bytes. A datagram that has no more than that loses its last byte.
    Truncate(u32),
    /// Inverts bits of one byte.
    Flip {
        /// The byte's position, modulo the datagram's length.
        at: u32,
        /// The bits to invert.
        bits: u8,
    },
    /// Appends this many zero bytes.
    Extend(u16),
}

impl Damage {
    /// Damages a payload. An empty one can only be extended.
    pub fn apply(self, payload: &mut Vec<u8>) {
        let length = payload.len();
        match self {
            Self::Truncate(kept) => payload.truncate(length.saturating_sub(1).min(kept as usize)),
            Self::Flip { .. } if length == 0 => {}
            Self::Flip { at, bits } => payload[at as usize % length] ^= bits,
            Self::Extend(added) => payload.resize(length + usize::from(added), 0),
        }
    }
}

/// How a forged copy differs from the datagram that was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Forgery {
    /// It has other bytes.
    Damaged(Damage),
    /// It comes from this node's address.
    From(NodeId),
    /// It goes to this node.
    To(NodeId),
}

impl Forgery {
    /// The third node that it involves, if any.
    pub fn node(self) -> Option<NodeId> {
        match self {
            Self::Damaged(_) => None,
            Self::From(node) | Self::To(node) => Some(node),
        }
    }
}

/// A condition of one node's machine or of its connection. It outlasts the node's restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Impairment {
    /// Its calendar is this many nanoseconds ahead, or behind if negative. Its monotonic clocks and timers stay right.
    Skew(i64),
    /// Its path loses IP packets of more than this many bytes, in both directions. The headers take 28 of them.
    Mtu(u16),
    /// It is behind a NAT of its own.
    Nat(Nat),
    /// Its sends to other nodes fail with this error. A plain node is told of no errors, so its datagrams are just not sent.
    FailedSends(SendError),
    /// It is a bad peer, and is told to do this. Its own code does it.
    Misconduct(Misconduct),
    /// What it sends to other nodes leaves at this rate. A datagram counts against its socket's send buffer until then.
    Uplink(Bottleneck),
    /// What other nodes send it arrives at this rate.
    Downlink(Bottleneck),
    /// Its work takes virtual time, and its inputs wait meanwhile.
    SlowProcessor(Slowness),
    /// Its own interface has this MTU, of at least 1,280 bytes. A longer datagram is fragmented, or its send fails with
    /// `EMSGSIZE` if its socket forbids that. A longer packet that arrives is lost.
    InterfaceMtu(u16),
    /// This `fault_point!` in its code is true.
    FaultPoint(seedbed_node::FaultPoint),
}

impl Impairment {
    /// Whether the two are of one kind, so that a node has only one of them at a time. Each fault point is a kind.
    pub fn is_like(self, other: Self) -> bool {
        match self {
            Self::FaultPoint(_) => self == other,
            _ => std::mem::discriminant(&self) == std::mem::discriminant(&other),
        }
    }
}

/// What work costs on a slow processor. Each thread has a processor of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Slowness {
    /// For each datagram from another node, and each read of a TCP connection to one.
    pub per_input: Duration,
    /// For each basic block and each store, in the packages that a build has compiled with points for preemption.
    pub per_block: Duration,
}

impl Slowness {
    /// Each input takes this long, and nothing else takes any time.
    pub const fn per_input(time: Duration) -> Self {
        Self { per_input: time, per_block: Duration::ZERO }
    }
}

/// An error with which Linux can refuse to send a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SendError {
    /// `ENETUNREACH`, as when an interface is down.
    NoRoute,
    /// `ENOBUFS`, as when an interface's queue is full.
    NoBuffers,
    /// `EPERM`, as when a firewall forbids it.
    Forbidden,
}

/// A router that gives a node's outgoing datagrams a public address, and lets in only what answers them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nat {
    /// Who may use a mapping.
    pub kind: NatKind,
    /// A mapping expires once the node has sent nothing through it for this long.
    pub timeout: Duration,
}

/// The four classic kinds of NAT, from RFC 3489, which all give out ports of their own, and the one that most homes have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NatKind {
    /// Each local port has one public port, which anyone can reach.
    FullCone,
    /// The same, but only from IP addresses that the node has sent to.
    RestrictedCone,
    /// The same, but only from the very addresses and ports that it has sent to.
    PortRestrictedCone,
    /// Each destination sees another public port, which only it can reach.
    Symmetric,
    /// A port-restricted cone whose public port is the local one, unless another mapping has that. Linux does this.
    PortPreserving,
}

/// What is different about a node when it boots again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Redeployment {
    /// It has this other node's address. That node restarts too, and gets its address.
    SwapAddresses(NodeId),
    /// It knows its own address, and those of its peers, in their IPv4-mapped IPv6 form.
    MapAddress,
    /// It runs the next version that the scenario has offered for it.
    Upgrade,
}

/// Something that has happened to a node's machine or connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub enum MachineChange {
    /// An impairment began, in place of any other of its kind.
    Impaired(Impairment),
    /// This impairment ended.
    Restored(Impairment),
    /// Its NAT forgot every mapping.
    Rebound,
    /// Its later boots run another version or configuration.
    Upgraded,
    /// It has this address in place of its former one, and its process runs on.
    Roamed(SocketAddr),
    /// It has gone to sleep. The entry of a pause follows, and it wakes when that ends.
    Suspended,
}

impl fmt::Display for Damage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Truncate(kept) => write!(f, "cut to at most {kept} bytes"),
            Self::Flip { at, bits } => write!(f, "with bits {bits:#04x} of byte {at} inverted"),
            Self::Extend(added) => write!(f, "with {added} bytes added"),
        }
    }
}

impl fmt::Display for Impairment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Skew(nanos) => {
                let side = if nanos < 0 { "behind" } else { "ahead" };
                write!(f, "a calendar that is {:?} {side}", Duration::from_nanos(nanos.unsigned_abs()))
            }
            Self::FailedSends(error) => {
                let name = match error {
                    SendError::NoRoute => "ENETUNREACH",
                    SendError::NoBuffers => "ENOBUFS",
                    SendError::Forbidden => "EPERM",
                };
                write!(f, "sends that fail with {name}")
            }
            Self::Misconduct(misconduct) => write!(f, "a habit of {misconduct}"),
            Self::Uplink(bottleneck) => write!(f, "an uplink of {bottleneck}"),
            Self::Downlink(bottleneck) => write!(f, "a downlink of {bottleneck}"),
            Self::SlowProcessor(Slowness { per_input, per_block }) => {
                write!(f, "a processor that takes {per_input:?} for each input")?;
                if per_block.is_zero() {
                    Ok(())
                } else {
                    write!(f, " and {per_block:?} for each counted block")
                }
            }
            Self::InterfaceMtu(bytes) => write!(f, "an interface with an MTU of {bytes}"),
            Self::FaultPoint(point) => write!(f, "the fault point `{point}` on"),
            Self::Mtu(bytes) => write!(f, "a path with an MTU of {bytes}"),
            Self::Nat(Nat { kind, timeout }) => {
                let kind = match kind {
                    NatKind::FullCone => "full-cone",
                    NatKind::RestrictedCone => "restricted-cone",
                    NatKind::PortRestrictedCone => "port-restricted",
                    NatKind::Symmetric => "symmetric",
                    NatKind::PortPreserving => "port-preserving",
                };
                write!(f, "a {kind} NAT whose mappings last {timeout:?}")
            }
        }
    }
}

impl fmt::Display for MachineChange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Impaired(Impairment::Misconduct(misconduct)) => write!(f, "starts {misconduct}"),
            Self::Restored(Impairment::Misconduct(misconduct)) => write!(f, "stops {misconduct}"),
            Self::Impaired(impairment) => write!(f, "now has {impairment}"),
            Self::Restored(impairment) => write!(f, "no longer has {impairment}"),
            Self::Rebound => f.write_str("lost the mappings of its NAT"),
            Self::Roamed(address) => write!(f, "roamed to {address}"),
            Self::Suspended => f.write_str("went to sleep, and its monotonic clock stopped"),
            Self::Upgraded => f.write_str("was upgraded"),
        }
    }
}
