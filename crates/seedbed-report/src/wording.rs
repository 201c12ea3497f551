//! How an entry of the event log reads. The story, the text log, the viewer and captures all use this.

use crate::text::{printable, to_the_microsecond};
use seedbed_format::log::{Datagram, Entry, Loss, What};
use seedbed_format::{NodeId, Participant};
use std::collections::BTreeMap;

/// The most nodes that a list names.
const LISTED_MAX: usize = 4;

/// The scenario's names for a run's nodes.
#[derive(Clone, Debug)]
pub struct Names(BTreeMap<NodeId, String>);

impl Names {
    /// The names of these nodes. Any other node is called by its number.
    pub fn new(participants: &[Participant]) -> Self {
        Self(participants.iter().map(|node| (node.id, printable(&node.name))).collect())
    }

    pub(crate) fn of(&self, node: NodeId) -> String {
        self.0.get(&node).cloned().unwrap_or_else(|| format!("node {}", node.0))
    }

    /// Whether the schedule leaves this node out. Others may still write to it.
    #[cfg(feature = "cli")]
    pub(crate) fn is_absent(&self, node: NodeId) -> bool {
        !self.0.contains_key(&node)
    }

    /// A node's name, with the boot once it has restarted: `bob#2`.
    fn at_boot(&self, node: NodeId, boot: u32) -> String {
        if boot > 1 { format!("{}#{boot}", self.of(node)) } else { self.of(node) }
    }

    pub(crate) fn list(&self, nodes: &[NodeId]) -> String {
        let named: Vec<_> = nodes.iter().take(LISTED_MAX).map(|&node| self.of(node)).collect();
        match nodes.len() - named.len() {
            0 => named.join(", "),
            more => format!("{} and {more} more", named.join(", ")),
        }
    }

    /// Where an entry happened; for a datagram, both ends. `send` tells an arrival which boot sent it.
    pub(crate) fn who(&self, entry: &Entry, send: Option<&Entry>) -> String {
        let Some(datagram) = entry.what.datagram() else {
            return entry.node.map(|node| self.at_boot(node, entry.boot)).unwrap_or_default();
        };
        let (from_boot, to_boot) =
            if is_arrival(entry) { (send.map_or(0, |send| send.boot), entry.boot) } else { (entry.boot, 0) };
        let to = datagram.to.map_or_else(|| datagram.destination.to_string(), |to| self.at_boot(to, to_boot));
        format!("{} -> {to}", self.at_boot(datagram.from, from_boot))
    }

    /// What happened, on one line.
    pub(crate) fn what(&self, entry: &Entry) -> String {
        printable(&match &entry.what {
            What::Send(Datagram { label, .. }, _) => format!("{label} sent"),
            What::Deliver(Datagram { label, .. }) => format!("{label} delivered"),
            What::Drop(Datagram { label, .. }, loss) => match loss {
                Loss::Dropped => format!("{label} dropped"),
                Loss::Partitioned => format!("{label} lost at a partition"),
                Loss::Down => format!("{label} lost: the receiver is down"),
                Loss::Unreachable => format!("{label} lost: nobody has that address"),
            },
            What::Duplicate(Datagram { label, .. }) => format!("{label} duplicated"),
            What::Delay(Datagram { label, .. }, latency) => {
                format!("{label} will take {}", to_the_microsecond(*latency))
            }
            What::Hold(Datagram { label, .. }) => format!("{label} held"),
            What::Timer(token, None) => format!("timer {token}"),
            What::Timer(token, Some(peer)) => format!("timer {token}, waiting for {}", self.of(*peer)),
            What::Synced => "synced its disk".into(),
            What::Command(command) => format!("asked: {command}"),
            What::Event(event) => format!("emitted {event}"),
            What::Publish(name, _) => format!("published {name}"),
            What::Boot(address) => format!("booted at {address}"),
            What::Crash => "crashed".into(),
            What::Wipe => "lost its disk".into(),
            What::Pause => "paused".into(),
            What::Resume => "resumed".into(),
            What::Partition { from, to, one_way } => {
                let way = if *one_way { "one-way partition from" } else { "partition of" };
                format!(
                    "{way} {} {} {}",
                    self.list(from),
                    if *one_way { "to" } else { "from" },
                    self.list(to)
                )
            }
            What::Heal => "partition healed".into(),
            What::WindowOpen(check) => format!("window opened: {check}"),
            What::CheckHeld(check) => format!("check held: {check}"),
            What::CheckFailed(check) => format!("check failed: {check}"),
        })
    }

    /// The same, but where `earlier` shows that the datagram is a copy, it says so.
    pub(crate) fn what_after(&self, entry: &Entry, earlier: Option<&Entry>) -> String {
        let is_copy = earlier.is_some_and(|earlier| matches!(earlier.what, What::Duplicate(_)));
        format!("{}{}", if is_copy { "copy of " } else { "" }, self.what(entry))
    }

    /// An entry as a line of the text log. A star marks a decision of the schedule.
    pub fn line(&self, entry: &Entry) -> String {
        let star = if entry.decided { '*' } else { ' ' };
        format!(
            "{:>8} {star} {:>11}  {:<22} {}",
            entry.index,
            entry.time,
            self.who(entry, None),
            self.what(entry)
        )
    }

    /// The same line, followed by the entry's bytes in hexadecimal.
    pub fn line_with_payload(&self, entry: &Entry) -> String {
        payload(entry).map_or_else(|| self.line(entry), |hex| format!("{}  {hex}", self.line(entry)))
    }
}

/// Whether an entry ends a datagram's flight.
pub(crate) fn is_arrival(entry: &Entry) -> bool {
    matches!(entry.what, What::Deliver(_) | What::Drop(..))
}

/// The other node that an entry involves: a datagram's far end, or the one that a timer waited for.
pub(crate) fn peer(entry: &Entry) -> Option<NodeId> {
    if let What::Timer(_, peer) = entry.what {
        return peer;
    }
    let datagram = entry.what.datagram()?;
    if is_arrival(entry) { Some(datagram.from) } else { datagram.to }
}

/// One word for the kind of an entry.
#[cfg(feature = "cli")]
pub(crate) fn kind(entry: &Entry) -> &'static str {
    match entry.what {
        What::Send(..) => "send",
        What::Deliver(_) => "deliver",
        What::Drop(..) => "drop",
        What::Duplicate(_) => "duplicate",
        What::Delay(..) => "delay",
        What::Hold(_) => "hold",
        What::Timer(..) => "timer",
        What::Synced => "sync",
        What::Command(_) => "command",
        What::Event(_) => "event",
        What::Publish(..) => "publish",
        What::Boot(_) => "boot",
        What::Crash => "crash",
        What::Wipe => "wipe",
        What::Pause => "pause",
        What::Resume => "resume",
        What::Partition { .. } => "partition",
        What::Heal => "heal",
        What::WindowOpen(_) => "open",
        What::CheckHeld(_) => "held",
        What::CheckFailed(_) => "fail",
    }
}

/// The bytes that an entry carries, in hexadecimal.
pub(crate) fn payload(entry: &Entry) -> Option<String> {
    let (What::Send(_, bytes) | What::Publish(_, bytes)) = &entry.what else { return None };
    (!bytes.is_empty()).then(|| bytes.iter().map(|byte| format!("{byte:02x}")).collect())
}
