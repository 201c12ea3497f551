//! The choices that every run makes, whatever faults it allows: what a crash leaves on the disk, and the order of a release.
//!
//! A run draws them from the seed and records them. A replay reads them from its schedule.

use super::Scheduler;
use crate::Dice;
use crate::disk::Write;
use crate::record::{NO_NODE, RecordKind};
use crate::world::network::Network;
use crate::world::timeline::Timeline;
use seedbed_format::schedule::{Decision, KeptWrite};
use seedbed_format::{EventId, NodeId};

impl Scheduler {
    /// Decides which unsynced writes survive the crash that has just been logged, and returns their indices.
    pub fn choose_kept_writes(
        &mut self,
        node: NodeId,
        crash: EventId,
        unsynced: &[Write],
        timeline: &mut Timeline,
    ) -> Vec<usize> {
        let survives = match &self.replay {
            Some(replay) => unsynced.iter().map(|write| replay.kept.contains_key(&write.id)).collect(),
            None => draw_survivors(&mut Dice::new(crash.0, "kept writes"), unsynced.len()),
        };
        let places: Vec<_> = (0..unsynced.len()).filter(|&place| survives[place]).collect();
        if places.is_empty() {
            return places;
        }
        let kept = places.iter().map(|&place| &unsynced[place]);
        let writes = kept.map(|&Write { id, length, .. }| KeptWrite { id, length }).collect();
        self.applied.push(Decision::Kept { node, writes });
        if let Some(replay) = &self.replay {
            self.applied.unlisted += usize::from(replay.kept[&unsynced[places[0]].id] != places.len());
        }

        let names = [true, false].map(|outcome| {
            let writes = unsynced.iter().zip(&survives).filter(|&(_, &survives)| survives == outcome);
            writes.map(|(write, _)| write.name.as_str()).collect::<Vec<_>>()
        });
        let names = timeline.log.bytes.store(&postcard::to_stdvec(&names).expect("names encode"));
        timeline.record(crash, None, node, true, RecordKind::Kept(names));
        places
    }

    /// Puts the held flights, which come oldest first, in the order of their release. `dice` draws that order
    /// unless the schedule has it.
    pub fn choose_order(
        &mut self,
        slots: &mut [u32],
        mut dice: Dice,
        network: &Network,
        timeline: &mut Timeline,
    ) {
        if slots.len() < 2 {
            return;
        }
        let ids = |slots: &[u32]| slots.iter().map(|&slot| network.flight(slot).id).collect::<Vec<_>>();
        let held = ids(slots);
        let listed =
            self.replay.as_mut().and_then(|replay| held.iter().find_map(|id| replay.orders.remove_entry(id)));
        let (oldest, first, is_as_listed) = match listed {
            Some((oldest, mut first)) => {
                let count = first.len();
                first.retain(|id| held.contains(id));
                let place = |slot: &u32| first.iter().position(|&id| id == network.flight(*slot).id);
                slots.sort_by_cached_key(|slot| place(slot).unwrap_or(usize::MAX));
                let is_whole = first.len() == count;
                (oldest, first, is_whole)
            }
            None => {
                dice.shuffle(slots);
                (held[0], ids(slots), false)
            }
        };
        self.applied.push(Decision::Order { oldest, first });
        self.applied.unlisted += usize::from(!is_as_listed);
        timeline.record(oldest, None, NO_NODE, true, RecordKind::Order(slots.len() as u32));
    }
}

/// Whether each of `count` writes survives. Any subset can. The likeliest are none, all, the first few and all but one,
/// since real disks leave those most often and they expose the most bugs.
fn draw_survivors(dice: &mut Dice, count: usize) -> Vec<bool> {
    let (way, pivot) = (dice.below(8), dice.below(count as u64) as usize);
    let survives = |place| match way {
        0..3 => false,
        3 => true,
        4 => place <= pivot,
        5 => place != pivot,
        _ => dice.chance(1, 2),
    };
    (0..count).map(survives).collect()
}
