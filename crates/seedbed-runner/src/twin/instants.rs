//! An event log, as what each node was given and what it did at each instant.

use std::collections::{BTreeMap, HashMap};

use seedbed_format::log::{Datagram, Entry, What};
use seedbed_format::{Difference, NodeId, VirtualTime};

use super::wording::first_word;

/// All that one node was given and did at one moment of virtual time.
#[derive(Debug)]
pub(super) struct Instant {
    pub time: VirtualTime,
    pub node: NodeId,
    /// The position of its first entry.
    pub index: u64,
    pub inputs: Vec<Input>,
    pub outputs: Vec<Output>,
    /// The name of each value that it published, with its place among the outputs.
    pub published: Vec<(String, usize)>,
    /// Whether a fault may have cut its work short or held a thread up. How far it got then depends on the order of that work.
    pub is_interrupted: bool,
    /// For each thing that had unsynced writes at a crash, how many of them were kept.
    kept: BTreeMap<String, usize>,
    has_exited: bool,
}

#[derive(Debug, PartialEq)]
pub(super) enum Input {
    Datagram {
        from: NodeId,
        sent: VirtualTime,
        kind: seedbed_format::Kind,
        part: u8,
    },
    Command(String),
    /// Anything else, with what a report calls it.
    Other(&'static str, String),
}

#[derive(Debug, PartialEq)]
pub(super) enum Output {
    Datagram(Box<Datagram>),
    /// What sort of thing it is, such as "event", and its text.
    Text(&'static str, String),
}

impl Input {
    /// What a report calls it.
    pub fn noun(&self) -> String {
        match self {
            Self::Datagram { kind, .. } => format!("a datagram {}", kind.name()).trim_end().into(),
            Self::Command(text) => format!("a command {}", first_word(text)).trim_end().into(),
            Self::Other(name, _) => (*name).into(),
        }
    }
}

impl Output {
    /// See [`seedbed_format::Difference::family`].
    pub fn family(&self) -> (&'static str, &str) {
        match self {
            Self::Datagram(datagram) => ("datagram", datagram.label.kind.name()),
            Self::Text(sort, text) => (sort, first_word(text)),
        }
    }
}

impl Instant {
    pub fn empty(time: VirtualTime, node: NodeId, index: u64) -> Self {
        Self {
            time,
            node,
            index,
            inputs: Vec::new(),
            outputs: Vec::new(),
            published: Vec::new(),
            is_interrupted: false,
            kept: BTreeMap::new(),
            has_exited: false,
        }
    }

    /// Whether a crash treated the files that both wrote alike. Files are not compared, so those of only one do not count.
    pub fn has_kept_as(&self, other: &Self) -> bool {
        self.kept.iter().all(|(name, count)| other.kept.get(name).is_none_or(|theirs| theirs == count))
    }

    /// What the node was given, as a noun.
    pub fn occasion(&self) -> String {
        match &self.inputs[..] {
            [] => "a timer".into(),
            [input] => input.noun(),
            _ => Difference::RACES[0].into(),
        }
    }

    /// The nodes that it heard from or sent to.
    pub fn peers(&self) -> impl Iterator<Item = NodeId> {
        let senders = self.inputs.iter().filter_map(|input| match input {
            Input::Datagram { from, .. } => Some(*from),
            _ => None,
        });
        senders.chain(self.outputs.iter().filter_map(|output| match output {
            Output::Datagram(datagram) => datagram.to,
            Output::Text(..) => None,
        }))
    }
}

/// The instants of a log, in the order in which they began. A timer that did nothing has none.
#[derive(Debug, Default)]
pub(super) struct Instants {
    pub all: Vec<Instant>,
    /// The place of each node's latest.
    latest: HashMap<NodeId, usize>,
    /// How many entries have been seen, and the time of the last.
    pub entries: u64,
    pub time: VirtualTime,
}

impl Instants {
    pub fn push(&mut self, entry: Entry) {
        (self.entries, self.time) = (self.entries + 1, entry.time);
        let Some(node) = entry.node else { return };
        let is_interrupted = matches!(
            entry.what,
            What::Crash | What::Stall { .. } | What::Busy(_, Some(_)) | What::EndOfStall(_)
        );
        let is_exit = matches!(entry.what, What::Exit(_));
        let is_of_kill = matches!(entry.what, What::Crash | What::Killed(_));
        let other = |name, what: &What| Ok(Input::Other(name, format!("{what:?}")));
        let mut published = None;
        let deed = match entry.what {
            What::Send(datagram, _) => Err(Output::Datagram(datagram.into())),
            What::Event(text) => Err(Output::Text("event", text)),
            What::Publish(name, _, text) => {
                Err(Output::Text("value", format!("{} {text}", published.insert(name))))
            }
            What::Exit(exit) => Err(Output::Text("exit", exit.to_string())),
            What::Deliver(Datagram { from, sent, label, .. }) => {
                Ok(Input::Datagram { from, sent, kind: label.kind, part: label.part })
            }
            What::Command(text) => Ok(Input::Command(text)),
            ref what @ What::Boot(_) => other("a boot", what),
            ref what @ What::Resume => other(Difference::RACES[1], what),
            ref what @ (What::Synced | What::SyncFailed) => other("the end of a sync", what),
            ref what @ What::Signal(_) => other("a signal", what),
            ref what @ (What::PortClosed(_) | What::StreamNews(_)) => other("news of a connection", what),
            // Threads may have other names, and be stalled at other lines.
            What::Stall { stall, .. } => Ok(Input::Other("a stall", format!("{stall:?}"))),
            What::EndOfStall(_) => Ok(Input::Other("the end of a stall", String::new())),
            What::Killed(_) => Ok(Input::Other("a fault", "Killed".into())),
            What::Kept { kept, lost } => {
                let crash = self.latest.get(&node).map(|&place| &mut self.all[place]);
                let Some(crash) = crash.filter(|it| it.time == entry.time) else { return };
                lost.into_iter().for_each(|name| _ = crash.kept.entry(name).or_default());
                return kept.into_iter().for_each(|name| *crash.kept.entry(name).or_default() += 1);
            }
            ref what @ (What::Crash | What::Wipe | What::Pause | What::DiskFault(..) | What::Machine(_)) => {
                other("a fault", what)
            }
            // The fate of a datagram shows in what its receiver is given, and the rest is no doing of a node.
            _ => return,
        };
        let place = self.latest.entry(node).or_insert(usize::MAX);
        if self.all.get(*place).is_none_or(|latest| latest.time != entry.time) {
            *place = self.all.len();
            self.all.push(Instant::empty(entry.time, node, entry.index));
        }
        let instant = &mut self.all[*place];
        // The log tells an exit as a kill, which the node was not given.
        if instant.has_exited && is_of_kill {
            return;
        }
        instant.has_exited |= is_exit;
        instant.is_interrupted |= is_interrupted;
        instant.published.extend(published.map(|name| (name, instant.outputs.len())));
        match deed {
            Ok(input) => instant.inputs.push(input),
            Err(output) => instant.outputs.push(output),
        }
    }
}
