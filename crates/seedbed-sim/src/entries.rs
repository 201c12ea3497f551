//! Turns records into log entries, for attempts that ask for their log.

use crate::deeds::Deeds;
use crate::host::Host;
use crate::record::{LogRecord, NO_NODE, RecordKind};
use crate::world::state::{LateOutput, World};
use seedbed_format::bottleneck::Direction;
use seedbed_format::log::{Entry, Filter, What};
use seedbed_format::{NodeId, VirtualTime};
use seedbed_node::ValueType;
use std::collections::{BTreeMap, VecDeque};
use std::fmt::Debug;

/// The decoded command or event of a record.
pub(crate) struct Described<'a> {
    /// As the scenario words it.
    pub text: &'a dyn Debug,
    /// See [`Value::tree`](seedbed_format::deed::Value::tree).
    pub tree: Option<&'a dyn Debug>,
}

pub(crate) struct Entries {
    filter: Filter,
    next_index: u64,
    /// When each node has booted, in order.
    boots: BTreeMap<NodeId, Vec<VirtualTime>>,
    /// Selected entries that the host has not been given yet.
    selected: VecDeque<Entry>,
    deeds: Deeds,
}

impl Entries {
    pub fn new(mut filter: Filter) -> Self {
        filter.nodes.sort_unstable();
        Self {
            filter,
            next_index: 0,
            boots: BTreeMap::new(),
            selected: VecDeque::new(),
            deeds: Deeds::default(),
        }
    }

    /// Takes in the next record. `routine` is [`Entry::routine`].
    pub fn push(&mut self, record: &LogRecord, message: &Described<'_>, routine: bool, world: &World) {
        self.push_late_output(world);
        let index = self.next_index;
        self.next_index += 1;
        if self.filter.deeds {
            self.deeds.push(index, record, message, world);
        }
        if let RecordKind::Boot(_) = record.kind {
            self.boots.entry(record.node).or_default().push(world.now());
        }
        let printed = world.host.take_printed(record.node);
        if !self.filter.indices.contains(&index)
            || !self.filter.time.contains(&record.time)
            || !self.concerns(record, world)
        {
            return;
        }
        let what = describe(record.kind, message.text, self.filter.payloads, world);
        let entry = Entry {
            index,
            time: record.time,
            id: record.id,
            cause: record.cause,
            node: (record.node != NO_NODE).then_some(record.node),
            boot: record.boot,
            peer_boot: self.peer_boot(&what, world.now()),
            decided: record.decided,
            routine,
            what,
        };
        // A turn's first record is its input, so what the turn printed follows that.
        let printed = String::from_utf8_lossy(if self.wants(record.node) { &printed } else { &[] });
        let output = |line: &str| Entry {
            cause: Some(record.id),
            peer_boot: 0,
            decided: false,
            routine: false,
            what: What::Output(line.into()),
            ..entry
        };
        let output: Vec<_> = printed.lines().map(output).collect();
        self.selected.push_back(entry);
        self.select(output);
    }

    /// Takes in what nodes have printed after a halt, and before the next record.
    pub fn push_late_output(&mut self, world: &World) {
        let (next, late) = (self.next_index, &mut *world.late_output.borrow_mut());
        while let Some(LateOutput { time, turn, node, boot, printed, .. }) =
            late.pop_front_if(|it| it.position as u64 <= next)
        {
            let index = next - 1;
            if self.filter.indices.contains(&index) && self.filter.time.contains(&time) && self.wants(node) {
                let output = |line: &str| Entry {
                    index,
                    time,
                    id: turn,
                    cause: Some(turn),
                    node: Some(node),
                    boot,
                    peer_boot: 0,
                    decided: false,
                    routine: false,
                    what: What::Output(line.into()),
                };
                self.select(String::from_utf8_lossy(&printed).lines().map(output));
            }
        }
    }

    fn select(&mut self, entries: impl IntoIterator<Item = Entry>) {
        self.selected.extend(entries);
        if let Some(last) = self.filter.last {
            self.selected.drain(..self.selected.len().saturating_sub(last as usize));
        }
    }

    fn wants(&self, node: NodeId) -> bool {
        self.filter.nodes.is_empty() || self.filter.nodes.binary_search(&node).is_ok()
    }

    /// Hands over the entries that no later one can displace.
    pub fn flush(&mut self, host: &mut dyn Host, ended: bool) {
        self.deeds.flush(host, ended);
        if ended || self.filter.last.is_none() {
            self.selected.drain(..).for_each(|entry| host.log(entry));
        }
    }

    /// See [`Entry::peer_boot`].
    fn peer_boot(&self, what: &What, now: VirtualTime) -> u32 {
        let (peer, time) = match what {
            What::Deliver(datagram) | What::Drop(datagram, _) | What::Queue(datagram, Direction::Down, _) => {
                (Some(datagram.from), datagram.sent)
            }
            _ => (what.datagram().and_then(|datagram| datagram.to), now),
        };
        let boots = peer.and_then(|peer| self.boots.get(&peer));
        boots.map_or(0, |boots| boots.partition_point(|&booted| booted <= time) as u32)
    }

    fn concerns(&self, record: &LogRecord, world: &World) -> bool {
        let wanted = |node| self.wants(node);
        match record.kind {
            RecordKind::Send(slot)
            | RecordKind::Deliver(slot)
            | RecordKind::Drop(slot, _)
            | RecordKind::Duplicate(slot)
            | RecordKind::Forge(slot, _)
            | RecordKind::StreamFault(slot, _)
            | RecordKind::Queue(slot, ..)
            | RecordKind::Delay(slot, _)
            | RecordKind::Hold(slot) => {
                let datagram = &world.network.flight(slot).datagram;
                wanted(datagram.from) || world.network.flight(slot).receiver.is_some_and(wanted)
            }
            _ => record.node == NO_NODE || wanted(record.node),
        }
    }
}

/// `message` is the text of a command or an event. A send has its payload only with `payloads`.
pub(crate) fn describe(kind: RecordKind, message: &dyn Debug, payloads: bool, world: &World) -> What {
    let datagram = |slot| world.network.flight(slot).datagram;
    let text = |span| world.log().bytes.text(span).to_owned();
    match kind {
        RecordKind::Send(slot) if payloads => {
            What::Send(datagram(slot), world.network.flight(slot).payload.clone())
        }
        RecordKind::Send(slot) => What::Send(datagram(slot), Vec::new()),
        RecordKind::Deliver(slot) => What::Deliver(datagram(slot)),
        RecordKind::Drop(slot, loss) => What::Drop(datagram(slot), loss),
        RecordKind::Duplicate(slot) => What::Duplicate(datagram(slot)),
        RecordKind::Delay(slot, latency) => What::Delay(datagram(slot), latency),
        RecordKind::Queue(slot, direction, wait) => What::Queue(datagram(slot), direction, wait),
        RecordKind::Hold(slot) => What::Hold(datagram(slot)),
        RecordKind::Timer(token, peer) => What::Timer(token, peer),
        RecordKind::Synced(_) => What::Synced,
        RecordKind::Command(_) => What::Command(format!("{message:?}")),
        RecordKind::Event(_) => What::Event(format!("{message:?}")),
        RecordKind::Publish(name, value, described) => {
            let (_, shown) =
                postcard::take_from_bytes::<(ValueType<'_>, bool)>(world.log().bytes.get(described))
                    .expect("the node's port encoded it");
            What::Publish(
                text(name),
                world.log().bytes.get(value).into(),
                String::from_utf8_lossy(shown).into(),
            )
        }
        RecordKind::Boot(address) => What::Boot(address),
        RecordKind::Crash => What::Crash,
        RecordKind::Kept(names) => {
            let [kept, lost] =
                postcard::from_bytes(world.log().bytes.get(names)).expect("the world encoded them");
            What::Kept { kept, lost }
        }
        RecordKind::Order(count) => What::Order(count),
        RecordKind::Choice(chosen) => What::Choice(text(chosen)),
        RecordKind::Signal(signal) => What::Signal(signal),
        RecordKind::Exit(exit) => What::Exit(exit),
        RecordKind::Return => What::Exit(seedbed_format::Exit::Status(0)),
        RecordKind::Killed(unsynced) => What::Killed(unsynced),
        RecordKind::DiskFault(fault, duration) => What::DiskFault(fault, duration),
        RecordKind::SyncFailed(_) => What::SyncFailed,
        RecordKind::Forge(slot, forgery) => What::Forge(datagram(slot), forgery),
        RecordKind::StreamFault(slot, fault) => What::StreamFault(datagram(slot), fault),
        RecordKind::StreamNews(news) => What::StreamNews(news),
        RecordKind::Machine(change) => What::Machine(change),
        RecordKind::CommandLost => What::CommandLost,
        RecordKind::PortClosed(address) => What::PortClosed(address),
        RecordKind::Stall { description, backtrace } => {
            let (thread, stall) =
                postcard::from_bytes(world.log().bytes.get(description)).expect("the world encoded it");
            What::Stall { thread, stall, location: world.host.locate(world.log().bytes.get(backtrace)) }
        }
        RecordKind::EndOfStall(thread) => What::EndOfStall(text(thread)),
        RecordKind::Busy(time, thread) => What::Busy(time, thread.map(text)),
        RecordKind::Wipe => What::Wipe,
        RecordKind::Pause => What::Pause,
        RecordKind::Resume => What::Resume,
        RecordKind::Partition(index, _) => {
            let cut = world.network.cuts().get(index);
            What::Partition { from: cut.from.clone(), to: cut.to.clone(), one_way: cut.one_way }
        }
        RecordKind::Heal(_) => What::Heal,
        RecordKind::WindowOpen(name) => What::WindowOpen(text(name)),
        RecordKind::CheckHeld(name) => What::CheckHeld(text(name)),
        RecordKind::CheckFailed(name) => What::CheckFailed(text(name)),
    }
}
