//! Nodes that run in the simulator's own process and thread.

use crate::dice::mix;
use crate::disk::Disk;
use crate::memo::Memo;
use crate::port::{Port, Supplied};
use crate::turn::{Effect, Effects, Nodes, Turn};
use crate::{Activation, Host, Process};
use seedbed_format::NodeId;

struct LocalNode {
    process: Option<Box<dyn Process>>,
    disk: Disk,
    /// How many timers this boot has set.
    timers: u64,
}

/// Runs each turn as it is posted, so each must be collected before the next is posted.
pub(crate) struct LocalNodes {
    nodes: Vec<LocalNode>,
    memo: Memo,
    effects: Effects,
    supplied: Vec<Supplied>,
}

impl Default for LocalNodes {
    fn default() -> Self {
        let (nodes, memo, effects) = Default::default();
        Self { nodes, memo, effects, supplied: Vec::with_capacity(16) }
    }
}

impl Nodes for LocalNodes {
    fn add(&mut self, process: Option<Box<dyn Process>>) {
        self.nodes.push(LocalNode { process, disk: Disk::default(), timers: 0 });
    }

    fn post(&mut self, turn: Turn<'_>, host: &mut dyn Host) {
        let Turn { node, boot, id, now, durable_writes, input } = turn;
        let LocalNode { process, disk, timers } = &mut self.nodes[node.index()];
        let process = process.as_mut().expect("a node that is left out never boots");
        let Self { memo, effects, supplied, .. } = self;
        effects.clear();
        disk.make_durable(durable_writes);

        let mut port = Port { now, boot, event: id, drawn: 0, timers, effects, disk, memo, supplied };
        let activation = Activation { node, boot: boot.number, now, entropy: mix(!boot.id.0, id.0) };
        effects.failure = host.activate(activation, &mut || process.handle(input, &mut port)).err();

        let bytes = &effects.bytes;
        for effect in &effects.list {
            if let Effect::Write { name, value } = *effect {
                disk.write(bytes.text(name), bytes.get(value));
            }
        }
        for Supplied { function, inputs, result } in supplied.drain(..) {
            memo.insert(bytes.text(function), bytes.get(inputs), bytes.get(result));
        }
    }

    fn collect(&mut self, out: &mut Effects) {
        std::mem::swap(out, &mut self.effects);
    }

    fn crash(&mut self, node: NodeId, kept: usize) {
        let LocalNode { process, disk, timers } = &mut self.nodes[node.index()];
        process.as_mut().expect("a node that is left out never boots").crash();
        disk.crash(kept);
        *timers = 0;
    }

    fn wipe(&mut self, node: NodeId) {
        self.nodes[node.index()].disk = Disk::default();
    }

    fn set_sharing(&mut self, sharing: bool) {
        self.memo.disabled = !sharing;
    }
}
