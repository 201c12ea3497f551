//! Every datagram on its way, in one table of reusable slots. A payload is written once, where it will stay.

use crate::Datagram;
use crate::fact::NOBODY;
use seedbed_format::{EventId, Label, VirtualTime};
use std::net::SocketAddr;
use std::ops::{Index, IndexMut};

pub(crate) struct Flight {
    pub id: EventId,
    pub datagram: Datagram,
    pub payload: Vec<u8>,
    /// The payload's XXH3, for the entry that logs its send. A duplicate has none.
    pub digest: u64,
    /// When it will arrive, if that is after the base latency.
    pub base_arrival: Option<VirtualTime>,
    /// When it did arrive, once it has. A paused receiver gets it later.
    pub arrival: VirtualTime,
}

pub(crate) struct Flights {
    slots: Vec<Flight>,
    /// Unused slots, by whether their last payload was long. The next long one then lands on memory just read.
    free: [Vec<u32>; 2],
    /// Flights that have ended but that facts still refer to.
    landed: Vec<u32>,
}

impl Default for Flights {
    fn default() -> Self {
        Self { slots: Vec::with_capacity(64), free: Default::default(), landed: Vec::new() }
    }
}

#[inline]
fn size_class(length: u32) -> usize {
    usize::from(length > 256)
}

impl Flights {
    /// Claims a slot for a payload of this length. The caller writes the id, datagram and payload.
    /// This alone is called from inside node code.
    #[inline(always)]
    pub fn reserve(&mut self, length: u32) -> (u32, &mut Flight) {
        let slot = self.free[size_class(length)].pop().unwrap_or_else(|| self.add());
        let flight = &mut self[slot];
        flight.base_arrival = None;
        flight.payload.clear();
        (slot, flight)
    }

    #[cold]
    fn add(&mut self) -> u32 {
        let (nowhere, never) = (SocketAddr::from(([0; 4], 0)), VirtualTime::NEVER);
        let datagram = Datagram {
            from: NOBODY,
            to: None,
            source: nowhere,
            destination: nowhere,
            label: Label::NONE,
            length: 0,
            sent: never,
        };
        self.slots.push(Flight {
            id: EventId(0),
            datagram,
            payload: Vec::new(),
            digest: 0,
            base_arrival: None,
            arrival: never,
        });
        self.slots.len() as u32 - 1
    }

    /// Ends a flight. It can be read until [`recycle`](Self::recycle).
    #[inline]
    pub fn land(&mut self, slot: u32) {
        self.landed.push(slot);
    }

    #[inline]
    pub fn recycle(&mut self) {
        while let Some(slot) = self.landed.pop() {
            self.free[size_class(self.slots[slot as usize].datagram.length)].push(slot);
        }
    }
}

impl Index<u32> for Flights {
    type Output = Flight;

    #[inline]
    fn index(&self, slot: u32) -> &Flight {
        &self.slots[slot as usize]
    }
}

impl IndexMut<u32> for Flights {
    #[inline]
    fn index_mut(&mut self, slot: u32) -> &mut Flight {
        &mut self.slots[slot as usize]
    }
}
