//! Links of their own and spared datagrams: the section "The network" of `docs/internals/order.md`.

use std::collections::BTreeMap;

use seedbed_format::log::{Loss, What};

use super::gates::matches;
use super::{Model, Outcome};
use crate::script::{Cut, Fault, Nanos, Node, Pattern};

#[derive(Clone, Copy)]
pub struct Quality {
    pub least: Nanos,
    pub greatest: Nanos,
    pub loss_percent: u8,
}

#[derive(Default)]
pub struct LinkRules {
    qualities: BTreeMap<(Node, Node), Quality>,
    pub spared: Vec<(Pattern, Vec<Fault>)>,
}

impl LinkRules {
    pub fn set(&mut self, sides: &Cut, quality: Quality) {
        for (&from, &to) in sides.from.iter().flat_map(|from| sides.to.iter().map(move |to| (from, to))) {
            self.qualities.insert((from, to), quality);
            if !sides.one_way {
                self.qualities.insert((to, from), quality);
            }
        }
    }
}

impl Model<'_> {
    pub(super) fn quality(&self, link: (Node, Node)) -> Quality {
        let common = Quality { least: self.links.least, greatest: self.links.greatest, loss_percent: 0 };
        self.link_rules.qualities.get(&link).copied().unwrap_or(common)
    }

    pub(super) fn quality_for(&self, flight: usize) -> Quality {
        self.quality(self.network.flights[flight].link())
    }

    pub(super) fn is_spared(&self, flight: usize, fault: Fault) -> bool {
        let (datagram, receiver) = (&self.network.flights[flight].datagram, self.receiver(flight));
        self.link_rules
            .spared
            .iter()
            .any(|(pattern, faults)| faults.contains(&fault) && matches(pattern, datagram, receiver))
    }

    /// Whether the schedule may do this to a datagram now.
    pub(super) fn may_suffer(&self, flight: usize, fault: Fault) -> bool {
        self.faults.allows(fault) && !self.is_spared(flight, fault)
    }

    /// Lets the link lose a datagram that no gate has caught, and says whether it did. The real log settles a chance.
    pub(super) fn lose_on_link(&mut self, flight: usize) -> Outcome<bool> {
        let is_lost = !self.is_spared(flight, Fault::Drop)
            && match self.quality_for(flight).loss_percent {
                0 => false,
                100 => true,
                _ => self.peek().is_some_and(|real| {
                    real.id == self.network.flights[flight].id
                        && !real.decided
                        && matches!(real.what, What::Drop(_, Loss::Dropped))
                }),
            };
        if is_lost {
            self.log_treatment(flight, |datagram| What::Drop(datagram, Loss::Dropped), false)?;
        }
        Ok(is_lost)
    }
}
