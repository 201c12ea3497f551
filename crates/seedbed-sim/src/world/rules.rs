//! The scenario's own interference: rules that catch the datagrams matching a pattern.

use super::World;
use crate::fact::Deed;
use crate::{Loss, Packets};
use std::time::Duration;

#[derive(Clone, Copy)]
pub(crate) enum Treatment {
    Hold,
    Drop,
    Duplicate,
    Delay(Duration),
}

pub(crate) struct Rule {
    pub packets: Packets,
    pub treatment: Treatment,
    /// How many more datagrams it may catch.
    pub quota: u64,
    pub caught: u64,
    /// The slots of the flights that it holds, oldest first.
    pub holding: Vec<u32>,
    pub location: seedbed_format::Location,
}

impl World {
    /// Lets the oldest matching rule treat the flight, and says whether one did.
    pub(super) fn apply_rules(&mut self, slot: u32) -> bool {
        let flight = &self.flights[slot];
        let (id, from) = (flight.id, flight.datagram.from);
        let Some(rule) =
            self.rules.iter_mut().find(|rule| rule.quota > 0 && rule.packets.matches(&flight.datagram))
        else {
            return false;
        };
        rule.quota -= 1;
        rule.caught += 1;
        match rule.treatment {
            Treatment::Hold => {
                rule.holding.push(slot);
                self.record(id, None, from, false, Deed::Hold(slot));
            }
            Treatment::Drop => self.lose(slot, Loss::Dropped, false),
            Treatment::Delay(latency) => self.delay(slot, latency, false),
            Treatment::Duplicate => {
                let copy = self.duplicate(slot, false);
                self.fly(slot);
                self.fly(copy);
            }
        }
        true
    }

    /// Lets flights that a rule held arrive next, in this order.
    pub fn release_flights(&mut self, slots: &[u32]) {
        for &slot in slots {
            self.last_release = self.last_release.max(self.now) + Duration::from_nanos(1);
            self.land_at(self.last_release, slot);
        }
    }

    pub fn discard_flights(&mut self, slots: &[u32]) {
        for &slot in slots {
            self.lose(slot, Loss::Dropped, false);
        }
    }
}
