//! Conditions on what a gate has caught.

use super::flaw::Flaw;
use super::interface::Condition;
use super::packets::show;
use crate::monitor::Seen;
use crate::view::View;
use crate::world::network::gate_state::Gate;
use seedbed_format::{NodeId, VirtualTime};
use std::ops::Range;

/// A condition on what a [`Gate`] has caught.
#[derive(Clone, Debug)]
pub struct Holds {
    pub(crate) gate: Gate,
    pub(crate) count: u64,
    pub(crate) senders: Vec<NodeId>,
}

impl<E> Condition<E> for Holds {
    type Output = ();

    fn check(&mut self, _: Option<&Seen<'_, E>>, view: View<'_>) -> Option<()> {
        let holds_from = |sender: &NodeId| view.holds_from(self.gate, *sender);
        let has_caught = view.caught(self.gate) >= self.count;
        view.0.questions.has_found_catch.update(|has_found| has_found || has_caught && self.count > 0);
        (has_caught && self.senders.iter().all(holds_from)).then_some(())
    }

    fn held_since(&mut self, view: View<'_>, _: Range<usize>) -> usize {
        let held_at = |&position: &usize| {
            let _rewind = view.rewind(position);
            Condition::<E>::check(self, None, view).is_some()
        };
        (view.0.log().start()..view.position()).rev().take_while(held_at).last().unwrap_or(view.position())
    }

    fn earliest_time(&self, _: VirtualTime) -> VirtualTime {
        VirtualTime::ZERO
    }

    fn describe(&self) -> String {
        match self.senders.len() {
            0 => format!("the gate to catch {}", self.count),
            senders => format!("the gate to hold datagrams from {senders} nodes"),
        }
    }

    fn in_full(&self) -> String {
        format!("{:?} to catch {} from {:?}", self.gate, self.count, self.senders)
    }

    fn outline(&self) -> String {
        if self.senders.is_empty() {
            "the gate to catch enough"
        } else {
            "the gate to hold datagrams from each sender"
        }
        .into()
    }

    fn flaw(&self, _: View<'_>) -> Option<Flaw> {
        (self.count == 0 && self.senders.is_empty()).then(|| Flaw::Empty("it asks for no datagram".into()))
    }

    fn nearest_miss(&self, view: View<'_>) -> String {
        let gate = &view.0.network.gates()[self.gate.0];
        if gate.caught == 0 {
            return gate.why_nothing_was_caught();
        }
        let held: Vec<_> = view.held(self.gate).take(8).map(|datagram| show(datagram, view)).collect();
        format!("the gate for {} caught {} and holds [{}]", gate.packets, gate.caught, held.join("; "))
    }
}
