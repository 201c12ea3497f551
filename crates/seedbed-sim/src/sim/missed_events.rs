//! The events from just before a wait began, which explain a wait that came too late.

use crate::monitor::{Happening, Seen};
use crate::record::{LogRecord, RecordKind};
use crate::world::state::World;
use seedbed_format::VirtualTime;
use seedbed_format::log::Datagram;
use seedbed_machine::bytes::{Bytes, Span};
use seedbed_machine::encoding::decode;
use seedbed_node::Message;

/// The log forgets these events while a long wait goes on, so they are copied out first.
#[derive(Default)]
pub(super) struct MissedEvents {
    /// The position of the log at which the present wait began, until the events before it have been copied.
    unsaved: Option<usize>,
    /// Each record with its position, and its datagram and payload or else the encoded event that a node emitted.
    events: Vec<(usize, LogRecord, Option<Datagram>, Span)>,
    bytes: Bytes,
}

impl MissedEvents {
    pub fn begin_wait(&mut self, position: usize) {
        self.unsaved = Some(position);
    }

    pub fn end_wait(&mut self) {
        self.unsaved = None;
    }

    /// Copies what the log still has from before the present wait, unless that has been done.
    pub fn save(&mut self, world: &World) {
        let Some(position) = self.unsaved.take() else { return };
        self.events.clear();
        self.bytes.clear();
        let start = world.log().start();
        for (position, &record) in (start..).zip(world.log().between(start..position)) {
            let (datagram, bytes) = match record.kind {
                RecordKind::Event(event) => (None, world.log().bytes.get(event)),
                RecordKind::Send(slot) | RecordKind::Deliver(slot)
                    if position >= world.log().start_of_datagrams() =>
                {
                    (Some(world.network.flight(slot).datagram), world.network.flight(slot).payload.as_slice())
                }
                _ => continue,
            };
            self.events.push((position, record, datagram, self.bytes.store(bytes)));
        }
    }

    /// The position and time of the latest saved event that `meets` accepts. It is shown them from the latest back.
    pub fn find<E: Message>(
        &self,
        mut meets: impl FnMut(&Seen<'_, E>) -> bool,
    ) -> Option<(usize, VirtualTime)> {
        let found = self.events.iter().rfind(|(_, record, datagram, span)| {
            let bytes = self.bytes.get(*span);
            match (record.kind, datagram) {
                (RecordKind::Send(_), Some(datagram)) => {
                    meets(&Seen::new(record, Happening::Sent(datagram, bytes)))
                }
                (_, Some(datagram)) => meets(&Seen::new(record, Happening::Delivered(datagram, bytes))),
                (_, None) => meets(&Seen::new(record, Happening::Event(&decode(bytes)))),
            }
        });
        found.map(|(position, record, ..)| (*position, record.time))
    }
}
