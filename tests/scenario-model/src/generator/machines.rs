//! The kinds of line that change a node's process or machine: kills, exits, swapped addresses and impairments.

use std::time::Duration;

use seedbed_format::schedule::{Impairment, Nat, NatKind};

use super::{Author, Writer};
use crate::puppet::Act;
use crate::script::*;

pub(super) const WRITERS: &[(u32, Writer)] =
    &[(3, Author::kill), (5, Author::exit), (4, Author::swap_addresses), (4, Author::impair)];

impl Author {
    /// Kills a node that has unsynced writes, and sometimes cuts its power afterwards.
    fn kill(&mut self) {
        let node = self.node();
        let acts = vec![self.write_act(), Act::Sync(Vec::new()), self.write_act()];
        self.push(Line::Command(node, acts));
        self.meanwhile();
        self.push(Line::Kill(node));
        if self.chance(25) {
            self.push(Line::Crash(node));
        }
        self.push(Line::Restart(node));
    }

    /// Signals a node, and checks its exit before or after that, and before or after its next boot.
    fn exit(&mut self) {
        let (node, trigger) = (self.node(), self.value());
        if self.chance(30) {
            let downtime = self.chance(80).then(|| self.time());
            self.push(Line::AllowExits(downtime));
        }
        let mut lines = vec![Line::Command(node, vec![Act::Emit(trigger)]), Line::Signal(node)];
        lines.extend(self.chance(30).then(|| Line::RunFor(self.time())));
        lines.extend(self.chance(80).then_some(Line::Restart(node)));
        let place = self.rng.usize(..=lines.len());
        let later = lines.split_off(place);
        lines.into_iter().for_each(|line| self.push(line));
        let (name, within, exited) = (self.name(), self.time(), Condition::Exited(node));
        let window = |rule, span| Line::Window(Box::new(Window { name, rule, witness: None, span }));
        let check = match self.rng.u32(..5) {
            0..2 => Line::NamedWait { name, condition: exited, within, may_time_out: true },
            2 => Line::AfterEach(AfterEach { name, trigger, response: Response::Exits, within }),
            3 => window(Rule::Never(exited), Span::Over(0, within + 1)),
            _ => window(Rule::Never(Condition::Event(trigger, None)), Span::After(exited, within + 1)),
        };
        self.push(check);
        later.into_iter().for_each(|line| self.push(line));
    }

    fn swap_addresses(&mut self) {
        let Cut { from, to, .. } = self.cut();
        self.command();
        self.push(Line::SwapAddresses(from[0], to[0]));
        self.push(Line::Restart(from[0]));
        self.push(Line::Restart(to[0]));
        self.pick::<Writer>(&[Self::wait, Self::gate, Self::race, Self::window])(self);
    }

    fn impair(&mut self) {
        let (node, kind) = (self.node(), self.pick(&[NatKind::FullCone, NatKind::Symmetric]));
        let nat = Impairment::Nat(Nat { kind, timeout: Duration::from_nanos(self.time()) });
        let mtu = Impairment::Mtu(self.rng.u16(30..45));
        let impairment = self.pick(&[nat, nat, mtu, mtu, Impairment::Skew(-1)]);
        self.command();
        self.push(Line::Impair(node, impairment));
        self.meanwhile();
        if self.chance(70) {
            self.push(Line::Restore(node));
        }
    }
}
