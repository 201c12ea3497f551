//! Draws a script from a seed.
//!
//! Most times lie on a grid, usually of 10 ms, or a nanosecond off it, so that events meet each other, deadlines
//! and the edges of windows. Conditions mostly ask for what recent lines have set going, so that waits
//! end in the middle of turns and the next lines act there.

mod further;
mod machines;

use fastrand::Rng;

use crate::puppet::{Act, Address, KEYS, KINDS, Message, NAMES, PORT, VALUES};
use crate::script::*;

/// The script of this seed.
pub fn generate(seed: u64) -> Script {
    let mut script = draw(seed, &[WRITERS, further::WRITERS, machines::WRITERS].concat());
    if !seed.is_multiple_of(8) {
        spare_nodes_that_are_down(&mut script);
    }
    script
}

/// Replaces each command to a node that the script has taken down, since it would end the script there.
fn spare_nodes_that_are_down(script: &mut Script) {
    let mut down = std::collections::BTreeSet::new();
    for line in &mut script.lines {
        match *line {
            Line::Crash(node) | Line::Kill(node) | Line::Wipe(node) | Line::Relocate(node) => {
                _ = down.insert(node)
            }
            Line::SwapAddresses(one, other) => down.extend([one, other]),
            Line::Restart(node) => _ = down.remove(&node),
            Line::Command(node, _) | Line::Signal(node) if down.contains(&node) => *line = Line::Look,
            _ => {}
        }
    }
}

/// The script of this seed with only the basic kinds of line. Those kinds are fixed, so a seed that once showed a bug keeps
/// its script.
pub fn generate_basic(seed: u64) -> Script {
    let mut script = draw(seed, WRITERS);
    spare_nodes_that_are_down(&mut script);
    script
}

fn draw(seed: u64, writers: &[(u32, Writer)]) -> Script {
    let mut rng = Rng::with_seed(seed);
    let with_faults = rng.bool();
    // A strategy keeps its own pace, and spreads its faults over all nodes.
    let (unit, bystanders) = match rng.u32(..100) {
        _ if with_faults => (MILLI, 0),
        0..10 => (MILLI / 100, 0),
        10..25 => (MILLI * 1_000, 0),
        25..28 => (MILLI, 62),
        28 => (MILLI, 254),
        _ => (MILLI, 0),
    };
    let mut author = Author {
        unit,
        bystanders,
        nodes: bystanders + rng.u32(2..=5),
        tokio_percent: [0, 0, 50, 100][rng.usize(..4)],
        with_faults,
        rng,
        reads_clock: seed % 4 < 2,
        started: bystanders,
        script: Script::default(),
        gates: Vec::new(),
        holding: Vec::new(),
        watches: Vec::new(),
        expected: Vec::new(),
    };
    author.write(writers);
    author.script
}

struct Author {
    rng: Rng,
    /// Whether a state may read the clock. Other seeds keep their scripts, on which tests depend.
    reads_clock: bool,
    /// What times are multiples of.
    unit: Nanos,
    /// How many idle nodes come first, so that the others have high numbers.
    bystanders: Node,
    /// How many nodes the script may start. Datagrams go to all of them, started or not.
    nodes: Node,
    started: Node,
    tokio_percent: u32,
    /// Whether the script lets the strategy act, and declares faults of its own.
    with_faults: bool,
    script: Script,
    /// The gates that are in place, and those of them that hold.
    gates: Vec<Name>,
    holding: Vec<Name>,
    watches: Vec<Name>,
    /// Conditions that the lines so far are likely to meet, the latest last.
    expected: Vec<Condition>,
}

/// Writes one kind of line, or a few lines that belong together.
type Writer = fn(&mut Author);

/// The basic kinds of line, with the weight of each. A new kind gets a row in [`further::WRITERS`].
const WRITERS: &[(u32, Writer)] = &[
    (20, Author::command),
    (14, Author::wait),
    (10, Author::run_for),
    (8, Author::interrupt),
    (8, Author::node_fault),
    (6, Author::gate),
    (6, Author::race),
    (6, Author::release),
    (8, Author::window),
    (4, Author::watch),
    (4, Author::look),
    (3, Author::partition),
    (3, Author::start),
    (3, Author::allow),
    (3, Author::declare),
    (2, Author::monitor),
    (2, Author::burst),
    (2, Author::disk_race),
    (1, Author::set_links),
];

/// Lines.
impl Author {
    fn write(&mut self, writers: &[(u32, Writer)]) {
        if self.unit != MILLI || self.chance(85) {
            self.set_links();
        }
        if self.with_faults && self.chance(80) {
            let longest = self.pick(&[20, 100, 300]) * MILLI;
            self.push(Line::SetLongestFault(longest));
        }
        self.allow();
        for _ in 0..self.bystanders {
            self.push(Line::Start(Puppet { tokio: false, on_boot: Vec::new() }));
        }
        for _ in 0..self.rng.u32(2..=self.nodes - self.bystanders) {
            self.start();
        }
        // Each script leaves some kinds of line out, so that the others meet more often.
        let writers: Vec<Writer> = (writers.iter().enumerate())
            .filter(|(row, _)| *row == 0 || self.chance(75))
            .flat_map(|(_, (weight, writer))| (0..*weight).map(|_| *writer))
            .collect();
        for _ in 0..self.rng.u32(4..30) {
            self.pick(&writers)(self);
        }
        if self.chance(70) {
            self.push(Line::RunFor(200 * self.unit));
            self.look();
        }
    }

    fn set_links(&mut self) {
        let unit = self.unit;
        let least = self.pick(&[0, 1, 10 * unit, 10 * unit, 10 * unit, 20 * unit, 50 * unit]);
        let greatest = least + self.pick(&[0, 0, 1, 3, 30 * unit, 30 * unit]);
        let links = Links { least, greatest, keep_order: self.chance(85), sync: self.time() };
        self.push(Line::SetLinks(links));
    }

    fn allow(&mut self) {
        if self.with_faults {
            let percent = self.pick(&[0, 15, 50, 50, 100]);
            let faults: Vec<_> = Fault::ALL.into_iter().filter(|_| self.chance(percent)).collect();
            self.push(if faults.is_empty() { Line::Calm } else { Line::Allow(faults) });
        }
    }

    fn declare(&mut self) {
        if !self.with_faults {
            return;
        }
        let (node, length) = (self.node(), self.time());
        let action = match self.rng.u32(..4) {
            0 => Declared::Prompt { node, peer: self.node(), value: self.value() },
            1 => Declared::Restart { node, downtime: length, wiped: self.chance(30), moved: self.chance(20) },
            2 => Declared::Pause { node, length },
            _ => Declared::Partition { cut: self.cut(), length },
        };
        let after = self.time();
        self.push(Line::Declare { after, action });
    }

    fn start(&mut self) {
        if self.started == self.nodes {
            return;
        }
        let node = self.started;
        self.started += 1;
        let mut on_boot = if self.chance(50) { self.acts(node, 2) } else { Vec::new() };
        if self.chance(60) {
            on_boot.extend((0..NAMES.len()).map(|name| Act::Publish { name, value: 0 }));
        }
        let puppet = Puppet { tokio: self.chance(self.tokio_percent), on_boot };
        let line = match self.chance(75) {
            true => Line::Start(puppet),
            false => Line::Background { puppet, after: self.time() },
        };
        self.push(line);
    }

    fn command(&mut self) {
        let node = self.node();
        let acts = self.acts(node, 3);
        self.push(Line::Command(node, acts));
    }

    /// Sends many datagrams on one link at once.
    fn burst(&mut self) {
        let (from, to) = (self.node(), self.address());
        let acts = (0..self.rng.u32(3..20)).map(|_| Act::Send(to, self.message(Vec::new()))).collect();
        self.push(Line::Command(from, acts));
    }

    /// Stops a node round about the end of a sync, with writes before and after that sync began.
    fn disk_race(&mut self) {
        let node = self.node();
        let acts = vec![self.write_act(), Act::Sync(vec![self.write_act()]), self.write_act()];
        self.push(Line::Command(node, acts));
        if self.chance(30) {
            self.push(Line::Pause(node));
        }
        self.run_for();
        self.fault_at(node);
    }

    fn node_fault(&mut self) {
        let node = self.node();
        self.fault_at(node);
    }

    /// Stops a node, and mostly brings it back after a few more lines.
    fn fault_at(&mut self, node: Node) {
        let (stop, recover) = match self.rng.u32(..10) {
            0..3 => return self.push(Line::Restart(node)),
            3..5 => (Line::Crash(node), Line::Restart(node)),
            5 => (Line::Wipe(node), Line::Restart(node)),
            6 => (Line::Relocate(node), Line::Restart(node)),
            _ => (Line::Pause(node), Line::Resume(node)),
        };
        self.push(stop);
        self.meanwhile();
        if self.chance(90) {
            self.push(recover);
        }
    }

    /// Waits for something in the middle of a turn, and stops that node there.
    fn interrupt(&mut self) {
        let (node, value) = (self.node(), self.value());
        let mut acts = self.acts(node, 2);
        acts.insert(self.rng.usize(..=acts.len()), Act::Emit(value));
        let line = match self.rng.u32(..3) {
            0 => Line::Command(node, vec![Act::SetTimer { after: self.time(), peer: None, then: acts }]),
            1 => Line::Command(node, vec![self.write_act(), Act::Sync(acts)]),
            _ => Line::Command(self.node(), vec![Act::Send(Address::of(node), self.message(acts))]),
        };
        self.push(line);
        self.push(Line::Wait {
            condition: Condition::Event(value, Some(vec![node])),
            within: 500 * self.unit,
        });
        self.fault_at(node);
    }

    fn partition(&mut self) {
        let cut = self.cut();
        self.push(Line::Partition(cut));
        self.meanwhile();
        if self.chance(80) {
            self.push(Line::Heal);
        }
    }

    /// A few lines between a fault and its end.
    fn meanwhile(&mut self) {
        for _ in 0..self.rng.u32(..4) {
            self.pick::<Writer>(&[Self::command, Self::command, Self::run_for, Self::run_for, Self::look])(
                self,
            );
        }
    }

    fn gate(&mut self) {
        let delay = Treatment::Delay(self.time());
        let treatment = self.pick(&[Treatment::Hold, Treatment::Drop, Treatment::Duplicate, delay]);
        self.gate_and_traffic(treatment);
    }

    /// Puts a gate in place, and mostly sends some datagrams that it should catch.
    fn gate_and_traffic(&mut self, treatment: Treatment) {
        let (name, from, to) = (self.name(), self.node(), self.node());
        let messages: Vec<_> = (0..self.rng.u32(1..=3)).map(|_| self.message_for(to, 2)).collect();
        let mut pattern = self.pattern_for(from, to, &messages[0]);
        pattern.first = self.chance(40).then(|| self.rng.u64(1..=3));
        self.push(Line::Gate { name, treatment, pattern });
        self.gates.push(name);
        if treatment == Treatment::Hold {
            self.holding.push(name);
            self.expected.push(Condition::HoldsFrom(name, vec![from]));
        }
        let count = self.rng.u64(1..=messages.len() as u64);
        self.expected.push(Condition::Caught(name, count));
        if self.chance(85) {
            let mut acts: Vec<_> = messages.into_iter().map(|one| Act::Send(Address::of(to), one)).collect();
            if self.chance(40) {
                acts = vec![Act::SetTimer { after: self.time(), peer: None, then: acts }];
            }
            self.push(Line::Command(from, acts));
        }
    }

    /// Holds datagrams, and lets them go with faults in between.
    fn race(&mut self) {
        self.gate_and_traffic(Treatment::Hold);
        for _ in 0..self.rng.u32(1..5) {
            let writers: [Writer; 6] =
                [Self::release, Self::release, Self::wait, Self::run_for, Self::node_fault, Self::gate];
            self.pick(&writers)(self);
        }
    }

    fn release(&mut self) {
        let gates = if self.chance(85) { &self.holding } else { &self.gates };
        let Some(&gate) = self.rng.choice(gates) else { return };
        if self.holding.contains(&gate) && self.chance(40) {
            let least_part = self.chance(30).then_some(2);
            let first = self.chance(60).then_some(1);
            return self.push(Line::ReleaseOnly(gate, Pattern { least_part, first, ..Pattern::default() }));
        }
        let release = self.pick(&[Line::Release, Line::Release, Line::ReleaseInAnyOrder, Line::Discard]);
        self.push(release(gate));
        self.gates.retain(|other| *other != gate);
        self.holding.retain(|other| *other != gate);
    }

    fn run_for(&mut self) {
        // Strategies restart and cut off nodes only every few seconds.
        let length = if self.with_faults && self.chance(20) { 3_000 * MILLI } else { self.time() };
        self.push(Line::RunFor(length));
    }

    fn wait(&mut self) {
        if self.chance(60) {
            self.command();
        }
        let condition = self.condition();
        let within = if self.chance(60) { 500 * self.unit } else { self.time() };
        self.push(Line::Wait { condition, within });
    }

    fn watch(&mut self) {
        let (name, condition) = (self.name(), self.simple_condition());
        self.push(Line::Watch { name, condition });
        self.watches.push(name);
        self.expected.push(Condition::Watch(name));
    }

    fn window(&mut self) {
        let rule =
            if self.chance(30) { Rule::AlwaysLow(self.state()) } else { Rule::Never(self.condition()) };
        let witness = self.chance(25).then(|| self.simple_condition());
        let (start, length) =
            (self.time(), self.time().max(self.pick(&[0, 1, 1, 1])) + self.pick(&[0, 0, 50 * self.unit]));
        let span = match self.rng.u32(..7) {
            0..2 => Span::During(length),
            2..4 => Span::Over(start, start + length),
            4 => Span::Onwards(start),
            _ => Span::After(self.simple_condition(), length),
        };
        self.push(Line::Window(Box::new(Window { name: self.name(), rule, witness, span })));
    }

    fn monitor(&mut self) {
        let (question, answer, patience) = (self.value(), self.value(), self.time());
        let cancels = self.chance(50);
        self.push(Line::Monitor(Monitor { name: self.name(), question, answer, patience, cancels }));
        if self.chance(70) {
            let later = Act::SetTimer { after: self.time(), peer: None, then: vec![Act::Emit(answer)] };
            let node = self.node();
            self.push(Line::Command(node, vec![Act::Emit(question), later]));
        }
    }

    fn look(&mut self) {
        self.push(Line::Look);
    }
}

/// What puppets do.
impl Author {
    /// Some acts for `node`, nested no deeper than `depth`.
    fn acts(&mut self, node: Node, depth: u32) -> Vec<Act> {
        let count = if depth == 0 { 0 } else { self.rng.u32(1..=depth + 1) };
        (0..count).map(|_| self.act(node, depth - 1)).collect()
    }

    fn act(&mut self, node: Node, depth: u32) -> Act {
        let scope = self.chance(50).then(|| vec![node]);
        match self.rng.u32(..20) {
            0..4 => {
                let value = self.value();
                self.expected.push(Condition::Event(value, scope));
                Act::Emit(value)
            }
            4..8 => {
                let (name, value) = (self.rng.usize(..NAMES.len()), self.rng.u8(..4));
                let lasting = self.chance(35).then(|| self.time());
                self.expected.push(Condition::Published(State { name, least: value.max(1), scope, lasting }));
                Act::Publish { name, value }
            }
            8..13 => {
                let to = self.address();
                let message = self.message_for(to.node, depth);
                let pattern = self.pattern_for(node, to.node, &message);
                let condition = self.pick(&[Condition::Sent, Condition::Delivered]);
                self.expected.push(condition(pattern));
                Act::Send(to, message)
            }
            13..16 => {
                let peer = self.chance(40).then(|| Address::of(self.node()));
                Act::SetTimer { after: self.time(), peer, then: self.acts(node, depth) }
            }
            16 => Act::CancelTimer,
            17..19 => self.write_act(),
            _ => Act::Sync(self.acts(node, depth)),
        }
    }

    fn write_act(&mut self) -> Act {
        Act::Write { key: self.rng.usize(..KEYS.len()), value: self.rng.u8(..) }
    }

    fn message_for(&mut self, receiver: Node, depth: u32) -> Message {
        let then = self.acts(receiver, depth);
        self.message(then)
    }

    fn message(&mut self, then: Vec<Act>) -> Message {
        Message { kind: self.rng.usize(..KINDS.len()), part: self.rng.u8(1..=3), then }
    }

    /// Mostly a node's first address; sometimes one that it may move to, or a port where nothing listens.
    fn address(&mut self) -> Address {
        let port = if self.chance(4) { PORT + 1 } else { PORT };
        Address { node: self.rng.u32(self.bystanders..self.nodes), moves: self.chance(6).into(), port }
    }
}

/// Conditions.
impl Author {
    fn condition(&mut self) -> Condition {
        if self.chance(1) {
            return self.empty_condition();
        }
        match self.rng.u32(..10) {
            0 => Condition::And(Box::new(self.simple_condition()), Box::new(self.simple_condition())),
            1 => {
                let inner = match self.rng.u32(..4) {
                    0 => Condition::Event(self.value(), None),
                    1 => Condition::Sent(Pattern::default()),
                    2 => Condition::Delivered(Pattern::default()),
                    _ => Condition::Published(self.state()),
                };
                Condition::Each(self.some_nodes(), Box::new(inner))
            }
            _ => self.simple_condition(),
        }
    }

    /// A condition that says nothing, which the simulator must refuse.
    fn empty_condition(&mut self) -> Condition {
        match (self.rng.u32(..4), self.gates.last()) {
            (0, Some(gate)) => Condition::Caught(*gate, 0),
            (1, Some(gate)) => Condition::HoldsFrom(*gate, Vec::new()),
            (2, _) => Condition::Each(Vec::new(), Box::new(Condition::Event(0, None))),
            _ => Condition::Event(0, Some(Vec::new())),
        }
    }

    /// A condition that is not made of others.
    fn simple_condition(&mut self) -> Condition {
        let recent = self.expected.len().saturating_sub(5);
        match self.rng.u32(..10) {
            0..7 if !self.expected.is_empty() => {
                self.expected[self.rng.usize(recent..self.expected.len())].clone()
            }
            7 if !self.watches.is_empty() => {
                Condition::Watch(self.watches[self.rng.usize(..self.watches.len())])
            }
            8 => Condition::Published(self.state()),
            _ => Condition::Event(self.value(), self.scope()),
        }
    }

    fn state(&mut self) -> State {
        State {
            name: self.rng.usize(..NAMES.len()),
            least: self.rng.u8(..4),
            scope: self.scope(),
            lasting: self.chance(40).then(|| self.time()),
        }
    }

    /// A pattern that matches this message on this link.
    fn pattern_for(&mut self, from: Node, to: Node, message: &Message) -> Pattern {
        Pattern {
            kind: self.chance(50).then_some(message.kind),
            least_part: self.chance(30).then_some(message.part),
            from: self.narrowed_to(from),
            to: self.narrowed_to(to),
            between: self.chance(15).then(|| self.pick(&[(from, to), (to, from)])),
            first: None,
        }
    }

    /// No node, this one, or this one and another.
    fn narrowed_to(&mut self, node: Node) -> Vec<Node> {
        let nodes = [node, self.node()];
        nodes[..self.pick(&[0, 0, 0, 0, 1, 1, 2])].to_vec()
    }

    fn scope(&mut self) -> Scope {
        self.chance(50).then(|| self.some_nodes())
    }
}

/// Small draws.
impl Author {
    fn push(&mut self, line: Line) {
        self.script.lines.push(line);
    }

    fn name(&self) -> Name {
        self.script.lines.len() as Name
    }

    fn chance(&mut self, percent: u32) -> bool {
        self.rng.u32(..100) < percent
    }

    fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.rng.usize(..options.len())]
    }

    fn time(&mut self) -> Nanos {
        let on_grid = self.pick(&[0, 10, 10, 10, 20, 20, 30, 40, 60]) * self.unit;
        if self.chance(3) {
            return self.rng.u64(..60 * self.unit);
        }
        on_grid.saturating_add_signed(self.pick(&[0, 0, 0, 0, 0, 0, 1, -1]))
    }

    fn value(&mut self) -> u8 {
        self.rng.u8(..VALUES)
    }

    /// A node that the script has started or declared.
    fn node(&mut self) -> Node {
        self.rng.u32(self.bystanders..self.started)
    }

    /// At least one such node, in ascending order.
    fn some_nodes(&mut self) -> Vec<Node> {
        let one = self.node();
        (self.bystanders..self.started).filter(|node| *node == one || self.chance(40)).collect()
    }

    fn cut(&mut self) -> Cut {
        let one = self.node();
        let others: Vec<_> = (self.bystanders..self.started).filter(|node| *node != one).collect();
        let other = self.pick(&others);
        let from: Vec<_> = (self.bystanders..self.started)
            .filter(|node| *node == one || (*node != other && self.chance(30)))
            .collect();
        let to = (self.bystanders..self.started)
            .filter(|node| *node == other || (!from.contains(node) && self.chance(50)));
        Cut { to: to.collect(), from, one_way: self.chance(40) }
    }
}
