//! Every node's timers, in one table of reusable slots.

use crate::queue::Due;
use seedbed_format::{EventId, NodeId, VirtualTime};
use seedbed_node::{TimerId, prefetch, prefetch_start};

#[derive(Clone, Copy)]
pub(crate) struct Timer {
    pub id: EventId,
    pub cause: EventId,
    pub node: NodeId,
    pub peer: Option<NodeId>,
    pub deadline: VirtualTime,
    pub token: u64,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Slot {
    timer: Option<Timer>,
    /// Counts uses of the slot, so that an old `TimerId` cannot cancel its next timer.
    generation: u32,
    /// Where the slot stands in its node's list.
    position: u32,
}

pub(crate) struct Timers {
    slots: Vec<Slot>,
    free: Vec<u32>,
    by_node: Vec<Vec<u32>>,
}

impl Timers {
    pub fn new() -> Self {
        Self { slots: Vec::with_capacity(64), free: Vec::new(), by_node: Vec::new() }
    }

    pub fn add_node(&mut self) {
        self.by_node.push(Vec::new());
    }

    /// Claims a slot. This alone is called from inside node code.
    #[inline]
    pub fn reserve(&mut self) -> TimerId {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(Slot::default());
            self.slots.len() as u32 - 1
        });
        TimerId(u64::from(self.slots[slot as usize].generation) << 32 | u64::from(slot))
    }

    /// Fills a reserved slot and returns its number.
    #[inline]
    pub fn set(&mut self, reserved: TimerId, timer: Timer) -> u32 {
        let (number, list) = (reserved.0 as u32, &mut self.by_node[timer.node.index()]);
        let slot = &mut self.slots[number as usize];
        (slot.timer, slot.position) = (Some(timer), list.len() as u32);
        list.push(number);
        number
    }

    #[inline]
    pub fn get(&self, slot: u32) -> Option<&Timer> {
        self.slots[slot as usize].timer.as_ref()
    }

    /// The timer that a queue entry stands for, unless it is gone.
    #[inline]
    pub fn due(&self, due: Due, slot: u32) -> Option<&Timer> {
        self.get(slot).filter(|timer| (timer.id, timer.deadline) == (due.id, due.time))
    }

    #[inline]
    pub fn slot(&self, number: u32) -> &Slot {
        &self.slots[number as usize]
    }

    #[inline]
    pub fn prefetch_node(&self, node: NodeId) {
        prefetch(&self.by_node[node.index()]);
    }

    /// Asks for what [`cancel`](Self::cancel) will read, which was last touched when the timer was set.
    #[inline]
    pub fn prefetch_cancel(&self, node: NodeId, id: TimerId) {
        self.slots.get(id.0 as u32 as usize).map(prefetch);
        prefetch_start(self.by_node[node.index()].as_slice(), 64);
    }

    #[inline]
    pub fn cancel(&mut self, node: NodeId, id: TimerId) {
        let live = |slot: &Slot| {
            u64::from(slot.generation) == id.0 >> 32 && slot.timer.is_some_and(|timer| timer.node == node)
        };
        if self.slots.get(id.0 as u32 as usize).is_some_and(live) {
            self.remove(id.0 as u32);
        }
    }

    #[inline(always)]
    pub fn remove(&mut self, number: u32) {
        let slot = &mut self.slots[number as usize];
        let timer = slot.timer.take().expect("only live timers are removed");
        slot.generation = slot.generation.wrapping_add(1);
        let (position, list) = (slot.position, &mut self.by_node[timer.node.index()]);
        list.swap_remove(position as usize);
        if let Some(&moved) = list.get(position as usize) {
            self.slots[moved as usize].position = position;
        }
        self.free.push(number);
    }

    pub fn clear(&mut self, node: NodeId) {
        while let Some(&slot) = self.by_node[node.index()].last() {
            self.remove(slot);
        }
    }

    pub fn of(&self, node: NodeId) -> impl Iterator<Item = &Timer> {
        self.by_node[node.index()].iter().filter_map(|&slot| self.get(slot))
    }
}
