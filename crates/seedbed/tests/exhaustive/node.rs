//! A node that remembers the order of its inputs, and reacts to each as its rules say.

use std::net::SocketAddr;

use seedbed::prelude::*;
use seedbed::{Context, Link, Node, TimerId, TokioNode};
use serde::{Deserialize, Serialize};

seedbed::kinds! { Letter }

/// The start of the names under which scenarios report their outcomes.
pub const NOTE: &str = "note: ";

/// Every datagram, timer and command is named by one character.
pub type Input = char;

/// When the node's history ends with `after`, it does this.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rule {
    pub after: String,
    pub act: Act,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Act {
    /// Sends a datagram to the node with this number.
    Send(u8, Input),
    /// Sends a datagram to the source of the latest one.
    Reply(Input),
    /// Sets a timer for this many milliseconds.
    Set(u64, Input),
    CancelTimers,
    Emit(Input),
    Publish(Input),
    /// Writes a value, and does not sync it.
    Write(Input),
}

fn address(node: u8) -> SocketAddr {
    ([10, 0, node, 1], 9000).into()
}

pub fn rule(after: impl ToString, act: Act) -> Rule {
    Rule { after: after.to_string(), act }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    Handle(Input),
    Report,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    Emitted(Input),
    History(String),
}

pub struct Scribe {
    rules: Vec<Rule>,
    /// The values that it found on its disk, and then its inputs.
    history: String,
    timers: Vec<TimerId>,
    source: SocketAddr,
}

impl Scribe {
    fn handle(&mut self, cx: &mut Context<Event>, input: Input) {
        self.history.push(input);
        for rule in self.rules.iter().filter(|rule| self.history.ends_with(&rule.after)) {
            match rule.act {
                Act::Send(to, input) => cx.send(address(to), &[input as u8], Letter),
                Act::Reply(input) => cx.send(self.source, &[input as u8], Letter),
                Act::Set(length, input) => self.timers.push(cx.set_timer(millis(length), input.into())),
                Act::CancelTimers => self.timers.drain(..).for_each(|timer| cx.cancel_timer(timer)),
                Act::Emit(input) => cx.emit(&Event::Emitted(input)),
                Act::Publish(input) => cx.publish("latest", &input),
                Act::Write(input) => cx.write(&input.to_string(), &[]),
            }
        }
    }
}

impl Node for Scribe {
    type Config = Vec<Rule>;
    type Command = Command;
    type Event = Event;

    fn boot(rules: &Vec<Rule>, cx: &mut Context<Event>) -> Self {
        let history = ('X'..='Z').filter(|name| cx.read(&name.to_string()).is_some()).collect();
        Self { rules: rules.clone(), history, timers: Vec::new(), source: address(0) }
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, from: SocketAddr, payload: &[u8]) {
        self.source = from;
        self.handle(cx, payload[0].into());
    }

    fn on_timer(&mut self, cx: &mut Context<Event>, token: u64) {
        self.handle(cx, (token as u8).into());
    }

    fn on_command(&mut self, cx: &mut Context<Event>, command: Command) {
        match command {
            Command::Handle(input) => self.handle(cx, input),
            Command::Report => cx.emit(&Event::History(self.history.clone())),
        }
    }
}

/// A [`Scribe`] on tokio, which shows the simulator only its earliest timer. It neither replies nor writes.
pub struct AsyncScribe;

impl TokioNode for AsyncScribe {
    type Config = Vec<Rule>;
    type Command = Command;
    type Event = Event;

    async fn run(rules: Vec<Rule>, link: Link<Self>) {
        let socket = tokio::net::UdpSocket::bind(link.address()).await.unwrap();
        let (mut history, mut timers, mut payload) = (String::new(), tokio::task::JoinSet::new(), [0]);
        loop {
            history.push(tokio::select! {
                biased;
                Some(Ok(input)) = timers.join_next() => input,
                Ok(_) = socket.recv(&mut payload) => payload[0].into(),
                command = link.command() => match command {
                    Command::Handle(input) => input,
                    Command::Report => {
                        link.emit(&Event::History(history.clone()));
                        continue;
                    }
                },
            });
            for rule in rules.iter().filter(|rule| history.ends_with(&rule.after)) {
                match rule.act {
                    Act::Send(to, input) => _ = socket.send_to(&[input as u8], address(to)).await.unwrap(),
                    Act::Set(length, input) => {
                        let sleep = tokio::time::sleep(millis(length));
                        timers.spawn(async move {
                            sleep.await;
                            input
                        });
                    }
                    Act::CancelTimers => timers = tokio::task::JoinSet::new(),
                    Act::Emit(input) => link.emit(&Event::Emitted(input)),
                    Act::Publish(input) => link.publish("latest", &input),
                    Act::Reply(_) | Act::Write(_) => unreachable!("no scenario asks it to"),
                }
            }
        }
    }
}

/// Starts a node with a rule for each pair.
pub fn start<const N: usize>(sim: &mut Sim<Scribe>, rules: [(Input, Act); N]) -> NodeId {
    sim.start("node", rules.map(|(after, act)| rule(after, act)).into())
}

/// Asks a running node for its history.
pub fn history(sim: &mut Sim<Scribe>, node: NodeId) -> Outcome<String> {
    sim.command(node, Command::Report);
    let reported = sim.wait(event!(Event::History(_)).on(node)).within(secs(1))?;
    let Event::History(history) = reported.event else { unreachable!("the wait was for a history") };
    Ok(history)
}

/// Makes the text a part of the attempt's outcome.
pub fn note(sim: &mut Sim<Scribe>, text: &str) {
    sim.reached(&format!("{NOTE}{text}"));
}

pub fn note_history(sim: &mut Sim<Scribe>, node: NodeId) -> Outcome {
    let history = history(sim, node)?;
    note(sim, &history);
    Ok(())
}
