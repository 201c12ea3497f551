//! What executables have printed without a line's end. The world keeps it, as a pipe would, since a node that is killed runs no more.

use std::collections::BTreeMap;

use seedbed_format::{EventId, NodeId, VirtualTime};

use seedbed_machine::effects::LineStep;

pub(crate) struct Line {
    pub bytes: Vec<u8>,
    /// The input in whose turn it last grew, and when that was.
    pub cause: EventId,
    pub time: VirtualTime,
    is_event: bool,
    is_being_heard: bool,
}

impl Line {
    /// The encoded event, unless only the node's adapter can make that.
    pub fn event(&self) -> Option<Vec<u8>> {
        let text = self.is_event.then(|| String::from_utf8_lossy(&self.bytes))?;
        Some(postcard::to_stdvec(&text).expect("text can be encoded"))
    }
}

#[derive(Default)]
pub(crate) struct UnfinishedLines {
    /// By node and stream.
    lines: BTreeMap<(NodeId, u8), Line>,
    /// When the lines were written of which events have been made later, by the position of the log after each event.
    written: BTreeMap<usize, VirtualTime>,
}

impl UnfinishedLines {
    pub fn note(&mut self, key: (NodeId, u8), step: LineStep<&[u8]>, cause: EventId, time: VirtualTime) {
        let line = match (step, self.lines.remove(&key)) {
            (LineStep::Grows { by, is_event }, old) => {
                let mut bytes = old.map_or(Vec::new(), |line| line.bytes);
                bytes.extend(by);
                Line { bytes, cause, time, is_event, is_being_heard: false }
            }
            (LineStep::IsHeardAsItStands, Some(line)) => Line { is_being_heard: true, ..line },
            _ => return,
        };
        self.lines.insert(key, line);
    }

    /// Notes that a node has emitted the event before this position.
    #[inline]
    pub fn note_event(&mut self, node: NodeId, position: usize) {
        if !self.lines.is_empty() {
            let heard = self.lines.range((node, 0)..=(node, u8::MAX)).find(|(_, line)| line.is_being_heard);
            self.written.extend(heard.map(|(_, line)| (position, line.time)));
        }
    }

    /// Notes that the event before this position has been made of that line.
    pub fn note_late_event(&mut self, line: &Line, position: usize) {
        self.written.insert(position, line.time);
    }

    /// When the line was written, if the event before this position has been made of one that lacked its end.
    pub fn written_at(&self, position: usize) -> Option<VirtualTime> {
        self.written.get(&position).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Line)> {
        self.lines.iter().map(|(&(node, _), line)| (node, line))
    }

    /// Gives up those of the chosen nodes.
    pub fn take(&mut self, is_chosen: impl Fn(NodeId) -> bool) -> Vec<((NodeId, u8), Line)> {
        self.lines.extract_if(.., |&(node, _), _| is_chosen(node)).collect()
    }
}
