//! How an entry of the event log reads. The story, the text log, the viewer and captures all use this.

use crate::text::{printable, to_the_microsecond};
use seedbed_format::bottleneck::Direction;
use seedbed_format::log::{Datagram, Entry, Loss, What};
use seedbed_format::schedule::{DiskFault, Forgery, Point, Stall};
use seedbed_format::{Location, NodeId, Participant};
use std::collections::BTreeMap;
use std::fmt::{self, Display, Write};
use std::time::Duration;

/// The most nodes that a list names.
const LISTED_MAX: usize = 4;
/// Spaces as wide as the log's column of names and the gap after it, for padding.
const WHO_COLUMN: &str = "                       ";

/// The scenario's names for a run's nodes.
#[derive(Clone, Debug)]
pub struct Names {
    names: BTreeMap<NodeId, String>,
    /// The nodes that come first in a list.
    first: Vec<NodeId>,
}

impl Names {
    /// The names of these nodes. Any other node is called by its number.
    pub fn new(participants: &[Participant]) -> Self {
        let names = participants.iter().map(|node| (node.id, printable(&node.name))).collect();
        Self { names, first: Vec::new() }
    }

    /// The same names, but a list puts these nodes first, so that cutting it short does not lose them.
    pub(crate) fn listing_first(self, nodes: &[NodeId]) -> Self {
        Self { first: nodes.into(), ..self }
    }

    pub(crate) fn of(&self, node: NodeId) -> String {
        self.at_boot(node, 0).to_string()
    }

    /// Whether it has a name for every node that `entry` mentions.
    pub fn knows_those_in(&self, entry: &Entry) -> bool {
        let knows = |node: &NodeId| self.names.contains_key(node);
        match &entry.what {
            What::Partition { from, to, .. } => from.iter().chain(to).all(knows),
            _ => entry.node.iter().chain(&peer(entry)).all(knows),
        }
    }

    /// Whether the schedule leaves this node out. Others may still write to it.
    pub(crate) fn is_absent(&self, node: NodeId) -> bool {
        !self.names.contains_key(&node)
    }

    /// A node's name, with the boot once it has restarted: `bob#2`.
    fn at_boot(&self, node: NodeId, boot: u32) -> impl Display {
        fmt::from_fn(move |f| {
            match self.names.get(&node) {
                Some(name) => f.write_str(name)?,
                None => write!(f, "node {}", node.0)?,
            }
            if boot > 1 { write!(f, "#{boot}") } else { Ok(()) }
        })
    }

    /// The first few of these nodes. Those that the schedule leaves out do not count.
    pub(crate) fn list(&self, nodes: &[NodeId]) -> String {
        let mut nodes: Vec<_> = nodes.iter().copied().filter(|&node| !self.is_absent(node)).collect();
        nodes.sort_by_key(|node| !self.first.contains(node));
        let named: Vec<_> = nodes.iter().take(LISTED_MAX).map(|&node| self.of(node)).collect();
        match nodes.len() - named.len() {
            0 if named.is_empty() => "absent nodes".into(),
            0 => named.join(", "),
            more => format!("{} and {more} more", named.join(", ")),
        }
    }

    /// Where an entry happened; for a datagram, both ends. An arrival in a version 1 log lacks the sender's boot, which
    /// is then taken from `send`.
    pub(crate) fn who(&self, entry: &Entry, send: Option<&Entry>) -> String {
        written(|out| self.write_who(out, entry, send))
    }

    fn write_who(&self, out: &mut String, entry: &Entry, send: Option<&Entry>) -> fmt::Result {
        let Some(datagram) = entry.what.datagram() else {
            return entry.node.map_or(Ok(()), |node| write!(out, "{}", self.at_boot(node, entry.boot)));
        };
        let peer_boot = send
            .filter(|_| is_arrival(entry) && entry.peer_boot == 0)
            .map_or(entry.peer_boot, |send| send.boot);
        let (from_boot, to_boot) =
            if is_at_receiver(entry) { (peer_boot, entry.boot) } else { (entry.boot, peer_boot) };
        let from = self.at_boot(datagram.from, from_boot);
        match datagram.to {
            Some(to) => write!(out, "{from} -> {}", self.at_boot(to, to_boot)),
            None => write!(out, "{from} -> {}", datagram.destination),
        }
    }

    /// What happened, on one line.
    pub(crate) fn what(&self, entry: &Entry) -> String {
        written(|out| self.write_what(out, entry))
    }

    fn write_what(&self, out: &mut String, entry: &Entry) -> fmt::Result {
        let start = out.len();
        match &entry.what {
            What::Send(Datagram { label, to: Some(_), destination, .. }, _) if is_group(destination.ip()) => {
                write!(out, "{label} sent to all at {destination}")
            }
            What::Send(Datagram { label, length: length @ 1.., tcp: Some(_), .. }, _) => {
                write!(out, "{label} of length {length} sent")
            }
            What::Send(Datagram { label, .. }, _) => write!(out, "{label} sent"),
            What::Deliver(Datagram { label, .. }) => write!(out, "{label} delivered"),
            What::Drop(Datagram { label, destination, .. }, loss) => match loss {
                Loss::Dropped => write!(out, "{label} dropped"),
                Loss::Partitioned => write!(out, "{label} lost at a partition"),
                Loss::Down => write!(out, "{label} lost: the receiver is down"),
                Loss::Damaged => write!(out, "{label} replaced by its damaged copy"),
                Loss::TooLarge => write!(out, "{label} lost: it exceeds the path's MTU"),
                Loss::Nat if is_group(destination.ip()) => write!(out, "{label} lost: it crosses no NAT"),
                Loss::Nat => write!(out, "{label} lost: the receiver's NAT keeps it out"),
                Loss::UplinkFull => write!(out, "{label} lost: the queue of the sender's uplink is full"),
                Loss::DownlinkFull => {
                    write!(out, "{label} lost: the queue of the receiver's downlink is full")
                }
                Loss::Asleep => write!(out, "{label} lost: the receiver is asleep"),
                Loss::Overflow => write!(out, "{label} lost: the receiver's socket is full"),
                Loss::Unreachable => write!(out, "{label} lost: nothing listens at {destination}"),
            },
            What::Duplicate(Datagram { label, .. }) => write!(out, "{label} duplicated"),
            What::Delay(Datagram { label, .. }, latency) => {
                write!(out, "{label} will take {}", to_the_microsecond(*latency))
            }
            What::Queue(Datagram { label, .. }, direction, wait) => {
                let (time, ahead) = (to_the_microsecond(wait.time), wait.ahead);
                write!(out, "{label} queued in the {direction} for {time}")
                    .and_then(|()| if ahead > 0 { write!(out, ", behind {ahead} bytes") } else { Ok(()) })
            }
            What::Hold(Datagram { label, .. }) => write!(out, "{label} held"),
            What::Timer(token, None) => write!(out, "timer {token}"),
            What::Timer(token, Some(peer)) => {
                write!(out, "timer {token}, waiting for {}", self.at_boot(*peer, 0))
            }
            What::Synced => write!(out, "synced its disk"),
            What::Command(command) => write!(out, "asked: {command}"),
            What::Event(event) => write!(out, "emitted {event}"),
            What::Publish(name, _, text) if text.is_empty() => write!(out, "published {name}"),
            What::Publish(name, _, text) => write!(out, "published {name} = {text}"),
            What::Output(line) => write!(out, "printed: {line}"),
            What::Boot(address) => write!(out, "booted at {address}"),
            What::Crash => write!(out, "crashed"),
            What::Kept { kept, lost } if lost.is_empty() => {
                write!(out, "kept its unsynced writes to {}", some_of(kept))
            }
            What::Kept { kept, lost } if kept.is_empty() => {
                write!(out, "lost its unsynced writes to {}", some_of(lost))
            }
            What::Kept { kept, lost } => {
                write!(
                    out,
                    "kept its unsynced writes to {}, and lost those to {}",
                    some_of(kept),
                    some_of(lost)
                )
            }
            What::Signal(signal) => write!(out, "was sent {signal}"),
            What::Exit(exit) => write!(out, "{exit}"),
            What::Killed(0) => write!(out, "only its process ended"),
            What::Killed(_) => write!(out, "only its process ended, so its writes stay visible and unsynced"),
            What::DiskFault(DiskFault::Full, duration) => {
                write!(out, "its disk is full for {}", to_the_microsecond(*duration))
            }
            What::DiskFault(DiskFault::FailingSyncs, duration) => {
                write!(out, "its syncs fail for {}", to_the_microsecond(*duration))
            }
            What::SyncFailed => write!(out, "a sync failed"),
            What::Forge(Datagram { label, .. }, forgery) => match forgery {
                Forgery::Damaged(damage) => write!(out, "{label} copied, {damage}"),
                Forgery::From(node) => {
                    write!(out, "{label} copied, as if from the address of {}", self.of(*node))
                }
                Forgery::To(_) => write!(out, "{label} copied to this node, although it is for another"),
            },
            What::StreamFault(Datagram { label, .. }, fault) => write!(out, "{label} {fault}"),
            What::StreamNews(news) => write!(out, "{news}"),
            What::Machine(change) => write!(out, "{change}"),
            What::CommandLost => write!(out, "lost a command by being down"),
            What::PortClosed(address) => write!(out, "learnt that the port of {address} is closed"),
            What::Stall { thread, stall, location } => write_stall(out, thread, stall, location.as_ref()),
            What::EndOfStall(thread) => write!(out, "thread {thread} carried on"),
            What::Wipe => write!(out, "lost its disk"),
            What::Busy(time, None) => write!(out, "busy for {}", to_the_microsecond(*time)),
            What::Busy(time, Some(thread)) => {
                write!(out, "busy for {}, in thread {thread}", to_the_microsecond(*time))
            }
            What::Pause => write!(out, "paused"),
            What::Resume => write!(out, "resumed"),
            What::Partition { from, to, one_way: true } => {
                write!(out, "one-way partition from {} to {}", self.list(from), self.list(to))
            }
            What::Partition { from, to, .. } => {
                write!(out, "partition of {} from {}", self.list(from), self.list(to))
            }
            What::Choice(chosen) => write!(out, "chose {chosen}"),
            What::Order(count) => write!(out, "chose the order in which {count} held datagrams arrive"),
            What::Heal => write!(out, "partition healed"),
            What::WindowOpen(check) => write!(out, "window opened: {check}"),
            What::CheckHeld(check) => write!(out, "check held: {check}"),
            What::CheckFailed(check) => write!(out, "check failed: {check}"),
        }?;
        // Only a line with something other than printable ASCII can need escaping.
        if !out[start..].bytes().all(|byte| matches!(byte, b' '..=b'~')) {
            let raw = out.split_off(start);
            out.push_str(&printable(&raw));
        }
        Ok(())
    }

    /// The same, but where `earlier` shows that the datagram is a copy, it says so.
    pub(crate) fn what_after(&self, entry: &Entry, earlier: Option<&Entry>) -> String {
        let copy = match earlier.map(|earlier| &earlier.what) {
            Some(What::Duplicate(_)) => "copy of ",
            Some(What::Forge(_, Forgery::Damaged(_))) => "damaged ",
            Some(What::Forge(..)) => "forged ",
            Some(What::StreamFault(..)) => "first part of ",
            _ => "",
        };
        format!("{copy}{}", self.what(entry))
    }

    /// An entry as a line of the text log. A star marks a decision of the schedule.
    pub fn line(&self, entry: &Entry) -> String {
        written(|out| self.write_line(out, entry, false))
    }

    /// Appends that line to `out`, followed by the entry's bytes in hexadecimal if `with_payload` is set.
    pub fn write_line(&self, out: &mut String, entry: &Entry, with_payload: bool) -> fmt::Result {
        let star = if is_starred(entry) { '*' } else { ' ' };
        write!(out, "{:>8} {star} {:>11}  ", entry.index, entry.time)?;
        let start = out.len();
        self.write_who(out, entry, None)?;
        let width = out[start..].chars().count();
        out.push_str(&WHO_COLUMN[width.min(WHO_COLUMN.len() - 1)..]);
        self.write_what(out, entry)?;
        with_payload.then(|| payload(entry)).flatten().map_or(Ok(()), |hex| write!(out, "  {hex}"))
    }
}

/// The place comes before the thread's name, so that it survives when a story clips the line.
fn write_stall(out: &mut String, thread: &str, stall: &Stall, location: Option<&Location>) -> fmt::Result {
    match stall.duration {
        Duration::ZERO => write!(out, "preempted ")?,
        duration => write!(out, "stalled for {} ", to_the_microsecond(duration))?,
    }
    out.push_str(match stall.point {
        Point::Call => "before a system call",
        Point::Return => "after a system call",
        Point::ClockRead => "after a clock read",
        Point::Allocation => "before an allocation",
        Point::Emit => "before an emit",
        Point::Block => "between basic blocks",
    });
    if let Some(location @ Location { file, line, .. }) = location {
        write!(out, " at {}:{line}", file.rsplit('/').next().unwrap_or(file))?;
        if let Some(package) = location.dependency() {
            write!(out, " of {package}")?;
        }
    }
    write!(out, ", in thread {thread}")
}

fn written(write: impl FnOnce(&mut String) -> fmt::Result) -> String {
    let mut text = String::with_capacity(64);
    write(&mut text).expect("a string takes any text");
    text
}

/// Whether an entry ends a datagram's flight.
pub(crate) fn is_arrival(entry: &Entry) -> bool {
    matches!(entry.what, What::Deliver(_) | What::Drop(..))
}

/// Whether the node of an entry about a datagram is its receiver.
fn is_at_receiver(entry: &Entry) -> bool {
    is_arrival(entry) || matches!(entry.what, What::Queue(_, Direction::Down, _))
}

/// Whether the destination of a datagram that has a receiver names a multicast group or a broadcast.
fn is_group(ip: std::net::IpAddr) -> bool {
    match ip.to_canonical() {
        // A place gives no node an address that ends so.
        std::net::IpAddr::V4(ip) if ip.octets()[3] == u8::MAX => true,
        ip => ip.is_multicast(),
    }
}

/// The other node that an entry involves: a datagram's far end, or the one that a timer waited for.
pub(crate) fn peer(entry: &Entry) -> Option<NodeId> {
    if let What::Timer(_, peer) = entry.what {
        return peer;
    }
    let datagram = entry.what.datagram()?;
    if is_at_receiver(entry) { Some(datagram.from) } else { datagram.to }
}

/// Each decision has one star, since `--without` counts them. A wipe is part of the restart whose crash has it.
pub(crate) fn is_starred(entry: &Entry) -> bool {
    entry.decided && entry.what != What::Wipe
}

/// Whether an entry is a partition with some of `nodes` on each side. For a single node, either side will do.
pub(crate) fn separates(entry: &Entry, nodes: &[NodeId]) -> bool {
    let What::Partition { from, to, .. } = &entry.what else { return false };
    let [on_one_side, on_the_other] = [from, to].map(|side| nodes.iter().any(|node| side.contains(node)));
    if nodes.len() == 1 { on_one_side || on_the_other } else { on_one_side && on_the_other }
}

/// Whether an entry involves only `nodes`. A single node may have any peer, and no nodes stands for all of them.
pub(crate) fn is_among(entry: &Entry, nodes: &[NodeId]) -> bool {
    let named = |node| nodes.contains(&node);
    match entry.what {
        _ if nodes.is_empty() => true,
        What::Partition { .. } => separates(entry, nodes),
        _ if nodes.len() == 1 => entry.node.is_none_or(named) || peer(entry).is_some_and(named),
        _ => entry.node.is_none_or(named) && peer(entry).is_none_or(named),
    }
}

/// One word for the kind of an entry.
#[cfg(feature = "cli")]
pub(crate) fn kind(entry: &Entry) -> &'static str {
    use seedbed_format::schedule::{Impairment, MachineChange};
    match entry.what {
        What::Send(..) => "send",
        What::Deliver(_) => "deliver",
        What::Drop(..) => "drop",
        What::Duplicate(_) => "duplicate",
        What::Delay(..) => "delay",
        What::Queue(..) => "queue",
        What::Hold(_) => "hold",
        What::Timer(..) => "timer",
        What::Synced => "sync",
        What::Command(_) | What::CommandLost => "command",
        What::Event(_) => "event",
        What::Publish(..) => "publish",
        What::Output(_) => "output",
        What::Boot(_) => "boot",
        What::Crash => "crash",
        What::Kept { .. } => "kept",
        What::Killed(_) => "killed",
        What::Signal(_) => "signal",
        What::Exit(_) => "exit",
        What::DiskFault(..) => "disk",
        What::SyncFailed => "unsynced",
        What::Forge(..) => "forge",
        What::Machine(MachineChange::Impaired(Impairment::Misconduct(_))) => "misbehave",
        What::Machine(MachineChange::Restored(Impairment::Misconduct(_))) => "behave",
        What::Machine(_) => "machine",
        What::StreamFault(..) => "stream",
        What::StreamNews(_) => "news",
        What::PortClosed(_) => "closed",
        What::Stall { .. } | What::Busy(_, Some(_)) => "stall",
        What::EndOfStall(_) => "unstall",
        What::Wipe => "wipe",
        What::Pause | What::Busy(_, None) => "pause",
        What::Resume => "resume",
        What::Partition { .. } => "partition",
        What::Order(_) => "order",
        What::Choice(_) => "choice",
        What::Heal => "heal",
        What::WindowOpen(_) => "open",
        What::CheckHeld(_) => "held",
        What::CheckFailed(_) => "fail",
    }
}

/// Lists names. A long list is cut short in the middle, since the newest writes matter as much as the oldest.
fn some_of(names: &[String]) -> String {
    const AT_EACH_END: usize = 4;
    match names.len().checked_sub(2 * AT_EACH_END) {
        Some(omitted @ 2..) => {
            let (oldest, newest) = (&names[..AT_EACH_END], &names[AT_EACH_END + omitted..]);
            format!("{}, {omitted} more, {}", oldest.join(", "), newest.join(", "))
        }
        _ => names.join(", "),
    }
}

/// The bytes that an entry carries, in hexadecimal.
pub(crate) fn payload(entry: &Entry) -> Option<String> {
    let (What::Send(_, bytes) | What::Publish(_, bytes, _)) = &entry.what else { return None };
    (!bytes.is_empty()).then(|| hex::encode(bytes))
}
