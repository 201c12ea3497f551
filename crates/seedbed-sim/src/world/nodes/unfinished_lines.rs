//! What executables have printed without a line's end. The world keeps it, as a pipe would, since a node that is killed runs no more.

use std::collections::BTreeMap;

use seedbed_format::{EventId, NodeId, VirtualTime};

use crate::record::RecordKind;
use crate::world::timeline::Timeline;

pub(crate) struct Line {
    bytes: Vec<u8>,
    /// The input in whose turn it last grew, and when that was.
    pub cause: EventId,
    pub time: VirtualTime,
}

impl Line {
    /// The encoded event.
    pub fn event(&self) -> Vec<u8> {
        postcard::to_stdvec(&String::from_utf8_lossy(&self.bytes)).expect("text can be encoded")
    }
}

/// By node and stream.
#[derive(Default)]
pub(crate) struct UnfinishedLines(BTreeMap<(NodeId, u8), Line>);

impl UnfinishedLines {
    pub fn note(&mut self, key: (NodeId, u8), more: Option<&[u8]>, cause: EventId, time: VirtualTime) {
        let mut bytes = self.0.remove(&key).map_or(Vec::new(), |line| line.bytes);
        if let Some(more) = more {
            bytes.extend(more);
            self.0.insert(key, Line { bytes, cause, time });
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Line)> {
        self.0.iter().map(|(&(node, _), line)| (node, line))
    }

    /// Makes events of those of the chosen nodes.
    pub fn end(&mut self, is_chosen: impl Fn(NodeId) -> bool, timeline: &mut Timeline) {
        for ((node, _), line) in self.0.extract_if(.., |&(node, _), _| is_chosen(node)) {
            let event = timeline.log.bytes.store(&line.event());
            timeline.record(line.cause, Some(line.cause), node, false, RecordKind::Event(event));
        }
    }
}
