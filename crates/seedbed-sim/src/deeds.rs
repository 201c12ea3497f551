//! Turns records into [deeds](seedbed_format::deed), for twin runs.

use std::fmt::Debug;

use seedbed_format::Difference;
use seedbed_format::deed::{Act, Deed, Input, Output, Sent, Value};
use seedbed_format::encoding::compact;
use seedbed_format::log::What;

use crate::entries::{Described, describe};
use crate::host::Host;
use crate::log_hash::fold;
use crate::record::{LogRecord, NO_NODE, RecordKind};
use crate::world::state::World;

/// About so many bytes of deeds are handed over at once.
const BATCH_BYTES: usize = 64 << 10;

/// The encoded deeds that the host has not been given yet.
#[derive(Default)]
pub(crate) struct Deeds(Vec<u8>);

impl Deeds {
    /// Takes in the record with this `index`.
    pub fn push(&mut self, index: u64, record: &LogRecord, message: &Described<'_>, world: &World) {
        if record.node != NO_NODE
            && let Some(act) = act_of(record, message, world)
        {
            let (time, node) = (record.time, record.node);
            let draws = world.turns.processes.draws(node);
            compact::append(&Deed { index, time, node, draws, act }, &mut self.0);
        }
    }

    pub fn flush(&mut self, host: &mut dyn Host, ended: bool) {
        if self.0.len() >= BATCH_BYTES || ended && !self.0.is_empty() {
            host.deeds(std::mem::take(&mut self.0));
        }
    }
}

fn act_of(record: &LogRecord, message: &Described<'_>, world: &World) -> Option<Act> {
    let bytes = || match record.kind {
        RecordKind::Send(slot) | RecordKind::Deliver(slot) => &world.network.flight(slot).payload[..],
        RecordKind::Command(span) | RecordKind::Event(span) | RecordKind::Publish(_, span, _) => {
            world.log().bytes.get(span)
        }
        _ => &[],
    };
    // What has no tree, such as a value that was published as plain bytes, is compared by its bytes.
    let value = |tree: Option<String>, mut text: String| {
        let tree = tree.filter(|it| !it.is_empty()).unwrap_or_else(|| format!("{:?}", bytes()));
        let is_tree = text == tree;
        text.truncate(text.floor_char_boundary(Value::TEXT_MAX));
        Value { tree, bytes: fold(0, bytes()), text: (!is_tree).then_some(text) }
    };
    let tree = || message.tree.map(|tree| format!("{tree:?}"));
    let other = |noun: &str, what: &dyn Debug, interrupts| {
        Act::Given(Input::Other { noun: noun.into(), text: format!("{what:?}"), interrupts })
    };
    Some(match describe(record.kind, message.text, false, world) {
        What::Send(it, _) => Act::Did(Output::Datagram(Sent {
            to: it.to,
            source: it.source,
            destination: it.destination,
            kind: it.label.kind,
            parts: [it.label.part, it.label.parts],
            payload: fold(0, bytes()),
            length: it.length,
        })),
        What::Event(text) => Act::Did(Output::Event(value(tree(), text))),
        What::Publish(name, _, text) => Act::Did(Output::Value(name, value(Some(text.clone()), text))),
        What::Exit(exit) => Act::Did(Output::Exit(exit.to_string())),
        What::Deliver(it) => Act::Given(Input::Datagram {
            from: it.from,
            sent: it.sent,
            kind: it.label.kind,
            part: it.label.part,
            payload: fold(0, bytes()),
        }),
        What::Command(text) => Act::Given(Input::Command(value(tree(), text))),
        What::Boot(address) => Act::Boot(world.nodes[record.node.index()].name.clone(), address),
        What::Crash => Act::Death("Crash".into()),
        // Files are not compared, so neither is the number of unsynced writes.
        What::Killed(_) => Act::Death("Killed".into()),
        What::Kept { kept, lost } => Act::Kept(kept, lost),
        what @ What::Resume => other(Difference::RACES[1], &what, false),
        what @ (What::Synced | What::SyncFailed) => other("the end of a sync", &what, false),
        what @ What::Signal(_) => other("a signal", &what, false),
        what @ (What::PortClosed(_) | What::StreamNews(_)) => other("news of a connection", &what, false),
        what @ (What::Wipe | What::Pause | What::DiskFault(..) | What::Machine(_)) => {
            other("a fault", &what, false)
        }
        // Threads may have other names, and be stalled at other lines.
        What::Stall { stall, .. } => other("a stall", &stall, true),
        What::EndOfStall(_) => other("the end of a stall", &(), true),
        // The fate of a datagram shows in what its receiver is given.
        What::Drop(..)
        | What::Duplicate(_)
        | What::Delay(..)
        | What::Hold(_)
        | What::Forge(..)
        | What::StreamFault(..)
        | What::Queue(..)
        | What::Partition { .. }
        | What::Heal
        | What::Order(_)
        // These show in what the node then does, and when.
        | What::Timer(..)
        | What::Busy(..)
        | What::CommandLost
        // These are no doing of a node, or no part of the log.
        | What::WindowOpen(_)
        | What::CheckHeld(_)
        | What::CheckFailed(_)
        | What::Choice(_)
        | What::Output(_) => return None,
    })
}
