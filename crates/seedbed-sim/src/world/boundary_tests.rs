//! A run is the same when every call across the nodes' boundary travels as bytes, as nodes in another process would need.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use seedbed_format::{Attempt, Choices, Conclusion, Ending, Label, NodeId, Run, Strategy, VirtualTime};
use seedbed_machine::LocalNodes;
use seedbed_machine::disk::{Content, Entry, InodeId, SyncScope};
use seedbed_machine::effects::Effects;
use seedbed_machine::messages::{Answer, CodeId, Hint, Inquiry, Order, Question, Summary};
use seedbed_machine::nodes::Nodes;
use seedbed_machine::process::Code;
use seedbed_machine::streams::{Ends, Listening, Owner, Segment, SegmentKind, StackCall, StackOutput};
use seedbed_machine::turn::Turn;
use seedbed_node::{millis, secs};
use serde::{Deserialize, Serialize};

use crate::{
    BootHost, Faults, Input, Launch, Outcome, Place, Port, Process, Program, Scenario, Setup, Signal, Sim,
    Stage, Unsealed, execute,
};

thread_local! {
    /// For each kind of message, the first bytes that have crossed. That of an enum is the number of its variant.
    static SEEN: RefCell<BTreeMap<&'static str, BTreeSet<u8>>> = RefCell::default();
    /// What the scenario has learnt by asking.
    static LEARNT: RefCell<Vec<String>> = RefCell::default();
}

fn send(kind: &'static str, message: &impl Serialize) -> Vec<u8> {
    let bytes = postcard::to_stdvec(message).unwrap();
    SEEN.with_borrow_mut(|seen| seen.entry(kind).or_default().insert(bytes[0]));
    bytes
}

fn receive<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> T {
    postcard::from_bytes(bytes).unwrap()
}

#[derive(Default)]
struct Encoded(LocalNodes);

impl Nodes for Encoded {
    fn add_code(&mut self, code: Code) -> CodeId {
        receive(&send("code", &self.0.add_code(code)))
    }

    fn post(&mut self, turn: Turn<'_>, host: &mut dyn BootHost) {
        self.0.post(receive(&send("turn", &turn)), host);
    }

    fn collect(&mut self, out: &mut Effects) {
        let mut effects = Effects::default();
        self.0.collect(&mut effects);
        *out = receive(&send("effects", &effects));
    }

    fn carry_on(&mut self, turn: Turn<'_>, effects: &mut Effects, host: &mut dyn BootHost) {
        let mut copy = receive(&send("effects", effects));
        self.0.carry_on(receive(&send("rest of a turn", &turn)), &mut copy, host);
        *effects = receive(&send("effects", &copy));
    }

    fn tell(&mut self, node: NodeId, order: Order) {
        self.0.tell(node, receive(&send("order", &order)));
    }

    fn ask(&self, node: NodeId, question: Question<'_>) -> Answer {
        receive(&send("answer", &self.0.ask(node, receive(&send("question", &question)))))
    }

    fn summary(&self, node: NodeId) -> Summary {
        receive(&send("summary", &self.0.summary(node)))
    }

    fn inquire(&mut self, node: NodeId, inquiry: Inquiry<'_>, host: &mut dyn BootHost) -> Answer {
        receive(&send("answer", &self.0.inquire(node, receive(&send("inquiry", &inquiry)), host)))
    }

    fn run_stack(&mut self, node: NodeId, now: VirtualTime, call: StackCall<'_>, out: &mut StackOutput) {
        let mut output = StackOutput::default();
        self.0.run_stack(node, now, receive(&send("stack call", &call)), &mut output);
        *out = receive(&send("stack output", &output));
    }

    fn prefetch(&self, node: NodeId, hint: Hint) {
        self.0.prefetch(node, receive(&send("hint", &hint)));
    }
}

/// At each tick it sends a datagram to its peer, dials it, and writes a file. Any command makes it panic.
struct Busy {
    peer: SocketAddr,
    ticks: u16,
}

impl Launch for Busy {
    type Config = SocketAddr;
    type Command = ();
    type Event = ();

    fn program(peer: SocketAddr) -> Program {
        Program::reading(&peer, |config, port| {
            let (owner, settings) = (Owner(0), Default::default());
            let listening = Listening { owner, address: port.address(), is_v6: false, backlog: 99, settings };
            port.stack().borrow_mut().at(port.now()).listen(listening);
            let mut node = Self { peer: crate::decode(config), ticks: 0 };
            node.handle(Input::Timer(0), port);
            Box::new(node)
        })
    }
}

impl Process for Busy {
    fn handle(&mut self, input: Input<'_>, port: &mut dyn Port) {
        if port.conditions().halts.at_input && !port.conditions().carries_on {
            return port.report_halt();
        }
        let stack = port.stack();
        stack.borrow_mut().at(port.now());
        match input {
            Input::Command(_) => panic!("as told"),
            Input::Timer(_) => {
                self.ticks += 1;
                port.send(self.peer, b"tick", Label::NONE);
                let local = (port.address().ip(), 20_000 + self.ticks).into();
                let ends = Ends { local, remote: self.peer, is_internal: false };
                stack.borrow_mut().dial(Owner(self.ticks.into()), ends, Default::default(), None);
                let mut files = port.files(Duration::ZERO);
                let file = files.create(Content::File(Default::default()), 0o644, InodeId::ROOT);
                files.link(
                    Entry { directory: InodeId::ROOT, name: format!("tick-{}", self.ticks).as_str().into() },
                    file,
                );
                files.write(file, 0, b"tick");
                files.sync(SyncScope::Inode(file), self.ticks.into());
                port.set_timer(port.now() + millis(300), 0, None);
            }
            _ => {}
        }
        while stack.borrow_mut().take_news().is_some() {
            port.emit(&[]);
        }
        let staged = stack.borrow_mut().take_staged_count();
        (0..staged).for_each(|_| port.report_staged());
    }
}

fn learn(fact: impl std::fmt::Debug) {
    LEARNT.with_borrow_mut(|all| all.push(format!("{fact:?}")));
}

fn script<N: Nodes + Default + 'static>(sim: &mut Sim<Busy>) -> Outcome {
    sim.world.turns.processes = Box::new(N::default());
    let address = |number| Place::Lan.first_address(NodeId(number)).unwrap();
    // Hints are given only among many nodes.
    let nodes = Vec::from_iter((0..40).map(|number| sim.start(&format!("n{number}"), address(number ^ 1))));
    let (ada, bob) = (nodes[0], nodes[1]);
    sim.offer_upgrade(ada, address(1));
    sim.run_for(secs(3))?;
    sim.wait(crate::Packets::any().delivered()).within(secs(60))?;
    sim.calm();
    sim.suspend(nodes[3]);
    sim.resume(nodes[3]);
    sim.reset_connections(ada, bob);
    sim.fill_disk(bob, secs(1));
    sim.kill(bob);
    sim.set_up(bob, Setup::new().file("/etc/bob", "hello"));
    learn((sim.files(bob), sim.read_file(bob, "/etc/bob"), sim.read_file(bob, "/tick-1")));
    sim.upgrade(ada);
    sim.restart(ada);
    sim.signal(nodes[2], Signal::Terminate);
    sim.run_for(secs(1))?;

    // These take threads, an executable or a NAT to come up.
    let (processes, host) = (&mut sim.world.turns.processes, &mut *sim.world.host);
    let ends = Ends { local: (address(0).ip(), 20_001).into(), remote: address(1), is_internal: false };
    let reset = Segment::new(ends, SegmentKind::Rst, 0, None);
    learn((processes.is_established(ada, ends), processes.is_reset_by(ada, &reset, address(1).ip())));
    learn((processes.may_be_deadlocked(ada), processes.describe_threads(ada, host)));
    learn(processes.handles(ada));
    learn(processes.hear_last_line(bob, 0, b"line", host));
    sim.command(ada, ());
    Ok(())
}

fn play<N: Nodes + Default + 'static>(seed: u64) -> (Ending, Vec<String>) {
    let run =
        Run { scenario: "test".into(), parameters: Default::default(), strategy: Strategy::Dense, seed };
    let faults = Faults::all() | Faults::PREEMPT | Faults::RESET | Faults::SMALL_BUFFERS;
    let body = |stage: Stage<'_>| stage.play(script::<N>);
    let scenario = Scenario { name: "test", parameters: Vec::new, faults, body };
    (execute(&scenario, &Attempt::new(run, Choices::Strategy), Box::new(Unsealed(drop))), LEARNT.take())
}

/// Whether every variant of a kind of message has crossed. `decodes` is given a number and enough zeros for any fields.
fn assert_all_seen(kind: &str, decodes: fn(&[u8]) -> bool) {
    let variants = (0..128).filter(|&number| decodes(&[&[number][..], &[0; 200]].concat()));
    let seen = SEEN.with_borrow(|seen| seen[kind].clone());
    assert_eq!(seen, BTreeSet::from_iter(variants), "{kind}");
}

#[test]
fn a_run_is_the_same_when_every_call_travels_as_bytes() {
    for seed in 0..10 {
        let (direct, encoded) = (play::<LocalNodes>(seed), play::<Encoded>(seed));
        assert!(
            matches!(&direct.0.conclusion, Conclusion::Failed(all) if all.last().message.contains("as told")),
            "{:?}",
            direct.0.conclusion
        );
        assert!(direct.0.datagrams > 100 && direct.1[0].contains("/etc/bob"));
        assert!(direct == encoded, "seed {seed}");
    }
    assert!(SEEN.with_borrow(|seen| seen.contains_key("rest of a turn")));
    assert_all_seen("order", |bytes| postcard::from_bytes::<Order>(bytes).is_ok());
    assert_all_seen("question", |bytes| postcard::from_bytes::<Question<'_>>(bytes).is_ok());
    assert_all_seen("inquiry", |bytes| postcard::from_bytes::<Inquiry<'_>>(bytes).is_ok());
    assert_all_seen("answer", |bytes| postcard::from_bytes::<Answer>(bytes).is_ok());
    assert_all_seen("stack call", |bytes| postcard::from_bytes::<StackCall<'_>>(bytes).is_ok());
    assert_all_seen("hint", |bytes| postcard::from_bytes::<Hint>(bytes).is_ok());
}
