//! A node that does as it is told, and ways to play a script.

use seedbed_format::log::{Entry, Filter};
use seedbed_format::{Attempt, Choices, Conclusion, Ending, Failure, Run, Strategy};
use seedbed_node::{Context, Label, Node, millis};
use seedbed_sim::{Faults, NodeId, Outcome, Scenario, Sim, Stage, State, Unsealed, execute, published};
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

seedbed_node::kinds! { Ask, Answer }

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Publishes each of these as `alarm`, after the delay.
    Set(Duration, Vec<bool>),
    /// Asks the peer, who answers in three parts.
    Ask(SocketAddr),
    /// Writes to the disk, and syncs if told to.
    Store(u8, bool),
    Panic,
    /// Sets a timer for this very instant, again and again.
    Spin,
    /// Publishes each of these as `alarm` at once.
    Show(Vec<bool>),
    /// Reports the shared sum of two numbers, and whether it had to add them itself.
    Add([u8; 2]),
    /// Sends this many bytes.
    Send(SocketAddr, usize),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    Booted { stored: Option<u8>, random: [u8; 16] },
    Alarm(bool),
    Got(u8),
    TimedOut,
    Synced,
    Added { sum: u8, computed: bool },
}

const TIMEOUT: u64 = u64::MAX;
const SPIN: u64 = u64::MAX - 1;

pub struct Puppet {
    planned: Vec<Vec<bool>>,
}

impl Drop for Puppet {
    fn drop(&mut self) {
        panic!("a node's `Drop` must never run");
    }
}

impl Node for Puppet {
    type Config = ();
    type Command = Command;
    type Event = Event;

    fn boot((): &(), cx: &mut Context<Event>) -> Self {
        let (stored, random) = (cx.read("value").map(|value| value[0]), cx.random());
        cx.emit(&Event::Booted { stored, random });
        cx.publish("alarm", &false);
        Self { planned: Vec::new() }
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, from: SocketAddr, payload: &[u8]) {
        match payload[0] {
            0 => (1..=3).for_each(|part| cx.send(from, &[part], Label::new(Answer).part(part, 3))),
            part => cx.emit(&Event::Got(part)),
        }
    }

    fn on_timer(&mut self, cx: &mut Context<Event>, token: u64) {
        match token {
            TIMEOUT => cx.emit(&Event::TimedOut),
            SPIN => _ = cx.set_timer(Duration::ZERO, SPIN),
            plan => {
                for &alarm in &self.planned[plan as usize] {
                    cx.publish("alarm", &alarm);
                    cx.emit(&Event::Alarm(alarm));
                }
            }
        }
    }

    fn on_synced(&mut self, cx: &mut Context<Event>, _: u64) {
        cx.emit(&Event::Synced);
    }

    fn on_command(&mut self, cx: &mut Context<Event>, command: Command) {
        match command {
            Command::Set(delay, values) => {
                cx.set_timer(delay, self.planned.len() as u64);
                self.planned.push(values);
            }
            Command::Show(values) => values.iter().for_each(|alarm| cx.publish("alarm", alarm)),
            Command::Ask(peer) => {
                let noise: [u8; 4] = cx.random();
                cx.send(peer, &[&[0], &noise[..]].concat(), Ask);
                cx.set_peer_timer(peer, millis(500), TIMEOUT);
            }
            Command::Store(value, sync) => {
                cx.write("value", &[value]);
                if sync {
                    cx.sync(0);
                }
            }
            Command::Add([one, other]) => {
                let mut computed = false;
                let [sum] = cx.shared("sum", &[&[one], &[other]], || {
                    computed = true;
                    [one + other]
                });
                cx.emit(&Event::Added { sum, computed });
            }
            Command::Send(peer, bytes) => cx.send(peer, &vec![1; bytes], Answer),
            Command::Panic => panic!("as told"),
            Command::Spin => _ = cx.set_timer(Duration::ZERO, SPIN),
        }
    }
}

pub type Script = fn(&mut Sim<Puppet>) -> Outcome;

thread_local! {
    static SCRIPT: RefCell<Option<Script>> = const { RefCell::new(None) };
}

pub fn attempt(seed: u64, strategy: Strategy, choices: Choices) -> Attempt {
    let run = Run { scenario: "test".into(), parameters: Default::default(), strategy, seed };
    Attempt { log: Some(Filter::default()), ..Attempt::new(run, choices) }
}

pub fn play_attempt(attempt: &Attempt, script: Script) -> (Ending, Vec<Entry>) {
    SCRIPT.set(Some(script));
    let body = |stage: Stage<'_>| stage.play(SCRIPT.take().expect("it was just set"));
    let scenario = Scenario { name: "test", parameters: Vec::new, faults: Faults::empty(), body };
    let log = Rc::new(RefCell::new(Vec::new()));
    let sink = Rc::clone(&log);
    let ending = execute(&scenario, attempt, Box::new(Unsealed(move |entry| sink.borrow_mut().push(entry))));
    (ending, log.take())
}

pub fn play(script: Script) -> Ending {
    play_attempt(&Attempt { log: None, ..attempt(1, Strategy::Guided, Choices::Strategy) }, script).0
}

#[track_caller]
pub fn passes(script: Script) {
    assert_eq!(play(script).conclusion, Conclusion::Passed);
}

#[track_caller]
pub fn fails(script: Script) -> Failure {
    match play(script).conclusion {
        Conclusion::Failed(failures) => failures.first().clone(),
        other => panic!("expected a failure, got {other:?}"),
    }
}

pub fn pair(sim: &mut Sim<Puppet>) -> (NodeId, NodeId) {
    (sim.start("ada", ()), sim.start("bob", ()))
}

pub fn ask(sim: &mut Sim<Puppet>, node: NodeId, peer: NodeId) {
    sim.command(node, Command::Ask(sim.view().address(peer)));
}

pub fn raised() -> State<bool> {
    published("alarm", |alarm| *alarm)
}

pub fn lowered() -> State<bool> {
    published("alarm", |alarm: &bool| !alarm)
}
