//! Version 1 of the event log.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{EventId, Kind, NodeId, VirtualTime};

#[derive(Serialize, Deserialize)]
pub(super) struct Entry {
    index: u64,
    time: VirtualTime,
    id: EventId,
    cause: Option<EventId>,
    node: Option<NodeId>,
    boot: u32,
    decided: bool,
    what: What,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Datagram {
    from: NodeId,
    to: Option<NodeId>,
    source: SocketAddr,
    destination: SocketAddr,
    label: Label,
    length: u32,
    sent: VirtualTime,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Loss {
    Dropped,
    Partitioned,
    Down,
    Unreachable,
}

#[derive(Serialize, Deserialize)]
pub(super) enum What {
    Send(Datagram, Vec<u8>),
    Deliver(Datagram),
    Drop(Datagram, Loss),
    Duplicate(Datagram),
    Delay(Datagram, Duration),
    Hold(Datagram),
    Timer(u64, Option<NodeId>),
    Synced,
    Command(String),
    Event(String),
    Publish(String, Vec<u8>),
    Boot(SocketAddr),
    Crash,
    Wipe,
    Pause,
    Resume,
    Partition { from: Vec<NodeId>, to: Vec<NodeId>, one_way: bool },
    Heal,
    WindowOpen(String),
    CheckHeld(String),
    CheckFailed(String),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Label {
    kind: Kind,
    part: u8,
    parts: u8,
    request: u32,
}
