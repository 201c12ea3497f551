//! The kinds of line beyond the basic ones: commands in a span, links, long outages and the common properties.

use super::{Author, Writer};
use crate::puppet::{Act, Address, NAMES};
use crate::script::*;

pub(super) const WRITERS: &[(u32, Writer)] = &[
    (10, Author::named_wait),
    (6, Author::command_within),
    (4, Author::set_link),
    (4, Author::spare),
    (3, Author::after_each),
    (3, Author::forbid_property),
    (6, Author::long_stretch),
    (8, Author::late_check),
];

impl Author {
    fn command_within(&mut self) {
        let node = self.node();
        if self
            .script
            .lines
            .iter()
            .any(|line| matches!(line, Line::CommandWithin { node: other, .. } if *other == node))
        {
            return;
        }
        // The model knows this command by its text, which two writes of random values set apart.
        let acts = [self.acts(node, 2), vec![self.write_act(), self.write_act()]].concat();
        let from = self.time();
        let span = (from, from + self.time() * self.pick(&[1, 1, 5]));
        self.push(Line::CommandWithin { node, acts, span });
        if self.chance(30) {
            self.fault_at(node);
        }
    }

    fn set_link(&mut self) {
        let (cut, least, loss_percent) = (self.cut(), self.time(), self.pick(&[0, 0, 50, 100]));
        let greatest = least + self.time();
        self.push(Line::SetLink { cut, least, greatest, loss_percent });
        self.burst();
    }

    fn spare(&mut self) {
        let (from, to, message) = (self.node(), self.node(), self.message(Vec::new()));
        let pattern = self.pattern_for(from, to, &message);
        let faults = Fault::ALL.into_iter().filter(|_| self.chance(60)).collect();
        self.push(Line::Spare(pattern, faults));
        if self.chance(30) {
            let action = Declared::Partition { cut: self.cut(), length: 100 * self.unit };
            self.push(Line::Declare { after: 0, action });
        }
        self.push(Line::Command(from, vec![Act::Send(Address::of(to), message); 3]));
        self.burst();
    }

    /// Lets seconds pass while long timers are set, so that `guided` may begin a long outage, which the next lines meet.
    fn long_stretch(&mut self) {
        if !self.with_faults {
            return;
        }
        let longest = self.pick(&[2_000, 30_000]) * MILLI;
        self.push(Line::SetLongestFault(longest));
        let faults = vec![Fault::Partition, self.pick(&[Fault::Pause, Fault::Restart])];
        self.push(Line::Allow(faults));
        let timer = Act::SetTimer { after: 12_000 * MILLI, peer: None, then: Vec::new() };
        (self.bystanders..self.started).for_each(|node| self.push(Line::Command(node, vec![timer.clone()])));
        self.push(Line::RunFor(8_000 * MILLI));
        self.pick::<Writer>(&[Self::wait, Self::named_wait, Self::window, |author| author.push(Line::Calm)])(
            self,
        );
    }

    /// Writes a check after the commands and the release that it is about.
    fn late_check(&mut self) {
        let (node, trigger, response, within) = (self.node(), self.value(), self.value(), self.time());
        let name = self.rng.usize(..NAMES.len());
        for _ in 0..self.rng.u32(1..5) {
            let (low, high) = (Act::Publish { name, value: 0 }, Act::Publish { name, value: 3 });
            let acts = [Act::Emit(trigger), Act::Emit(response), low, high];
            let mut draw =
                |count| Vec::from_iter((0..count).map(|_| self.rng.choice(&acts).unwrap().clone()));
            let (mut now, then) = (draw(2), draw(1));
            if self.chance(40) {
                now.push(Act::SetTimer { after: self.time(), peer: None, then });
            }
            self.push(Line::Command(node, now));
        }
        if self.chance(50) {
            let (gate, latency, message) = (self.name(), self.time(), self.message(Vec::new()));
            let pattern = Pattern { first: Some(1), from: vec![node], ..Pattern::default() };
            self.push(Line::Gate { name: gate, treatment: Treatment::Hold, pattern: pattern.clone() });
            self.push(Line::Gate { name: self.name(), treatment: Treatment::Delay(latency), pattern });
            self.push(Line::Command(node, vec![Act::Send(Address::of(node), message)]));
            self.push(Line::Release(gate));
        }
        let reaction = self.pick(&[Response::Emits(response), Response::IsHigh(name)]);
        let (high, name) = (State { name, least: 1, scope: None, lasting: None }, self.name());
        let window = |rule, opener| {
            Line::Window(Box::new(Window {
                name,
                rule,
                witness: None,
                span: Span::After(opener, within + 1),
            }))
        };
        let line = match self.rng.u32(..4) {
            0 => window(Rule::Never(Condition::Event(trigger, None)), Condition::Published(high)),
            1 => window(Rule::AlwaysLow(high), Condition::Event(trigger, None)),
            2 => Line::AfterEach(AfterEach { name, trigger, response: reaction, within }),
            _ => Line::Monitor(Monitor {
                name,
                question: trigger,
                answer: response,
                patience: within,
                cancels: self.chance(50),
            }),
        };
        self.push(line);
    }

    fn after_each(&mut self) {
        let (trigger, value, within) = (self.value(), self.value(), self.time());
        let name = self.rng.usize(..NAMES.len());
        let (response, act) = match self.chance(50) {
            true => (Response::Emits(value), Act::Emit(value)),
            false => (Response::IsHigh(name), Act::Publish { name, value: 1 }),
        };
        self.push(Line::AfterEach(AfterEach { name: self.name(), trigger, response, within }));
        for _ in 0..self.rng.u32(..3) {
            let later = Act::SetTimer { after: self.time(), peer: None, then: vec![act.clone()] };
            let node = self.node();
            self.push(Line::Command(node, vec![Act::Emit(trigger), later]));
        }
    }

    fn named_wait(&mut self) {
        self.command();
        let condition = match self.rng.u32(..6) {
            0 => Condition::Agreed(self.rng.usize(..NAMES.len()), self.scope()),
            1 => self.condition(),
            _ => self.property(),
        };
        let (within, may_time_out) = (self.time() * self.pick(&[1, 10]), self.chance(80));
        self.push(Line::NamedWait { name: self.name(), condition, within, may_time_out });
    }

    fn forbid_property(&mut self) {
        let (rule, start) = (Rule::Never(self.property()), self.time());
        let span = Span::Over(start, start + 50 * self.unit);
        self.push(Line::Window(Box::new(Window { name: self.name(), rule, witness: None, span })));
    }

    fn property(&mut self) -> Condition {
        match self.rng.u32(..6 + u32::from(self.reads_clock)) {
            6 => {
                let from = self.time() * self.pick(&[1, 10]) + self.rng.u64(..2);
                Condition::Clock(from, from + [1, 1_000, 1_000_000][from as usize / 2 % 3])
            }
            0 => Condition::AllHigh(self.rng.usize(..NAMES.len()), self.rng.u8(..2)),
            1 => Condition::Times(Box::new(self.momentary_condition()), self.rng.u64(..4)),
            2 => {
                let traffic = self.pick(&[Condition::Sent, Condition::Delivered])(Pattern::default());
                Condition::Each(self.some_nodes(), Box::new(Condition::Times(Box::new(traffic), 2)))
            }
            _ => Condition::Or(Box::new(self.alternative()), Box::new(self.alternative())),
        }
    }

    fn alternative(&mut self) -> Condition {
        if self.chance(40) { Condition::Published(self.state()) } else { self.momentary_condition() }
    }

    fn momentary_condition(&mut self) -> Condition {
        match self.simple_condition() {
            condition @ (Condition::Event(..) | Condition::Sent(_) | Condition::Delivered(_)) => condition,
            _ => Condition::Delivered(Pattern::default()),
        }
    }
}
