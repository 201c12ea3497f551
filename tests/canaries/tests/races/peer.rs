//! A small node that greets, asks, answers in two parts, takes notes and stores a byte.

use std::net::SocketAddr;
use std::time::Duration;

use seedbed::TimerId;
use seedbed::prelude::*;
use serde::{Deserialize, Serialize};

kinds! { Hello, Welcome, Question, Answer, Note }

/// How long a node waits for both parts of an answer.
pub const TIMEOUT: Duration = millis(100);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Sends a `Hello`, which is answered with a `Welcome`.
    Greet(SocketAddr),
    /// Sends a `Question`, and publishes `waiting` until it has both parts of the `Answer` or times out.
    Ask(SocketAddr),
    /// Sends a `Note` with this number, which is not answered.
    Tell(SocketAddr, u8),
    /// Writes this byte, and syncs.
    Store(u8),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    /// A `Hello` came while the node's own was unanswered.
    Crossed,
    Connected,
    /// This part of an answer came while the node was waiting.
    Got(u8),
    /// This part of an answer came while the node was not waiting.
    Ignored(u8),
    Answered,
    TimedOut,
    Noted(u8),
    Stored,
    /// The node booted and found this byte on its disk.
    Recovered(u8),
}

/// Labels a payload. Its first byte is the initial of its kind, and the second is a part or a note's number.
pub fn label(payload: &[u8]) -> Label {
    match *payload {
        [b'H'] => Label::new(Hello).request(1),
        [b'W'] => Label::new(Welcome).request(1),
        [b'Q'] => Label::new(Question).request(1),
        [b'A', part] => Label::new(Answer).part(part, 2),
        [b'N', number] => Label::new(Note).request(number.into()),
        _ => Label::NONE,
    }
}

fn send(cx: &mut Context<Event>, to: SocketAddr, payload: &[u8]) {
    cx.send(to, payload, label(payload));
}

#[derive(Default)]
pub struct Peer {
    greeting: bool,
    timeout: Option<TimerId>,
    parts: u8,
}

impl Peer {
    fn stop_waiting(&mut self, cx: &mut Context<Event>, why: Event) {
        if let Some(timer) = self.timeout.take() {
            cx.cancel_timer(timer);
        }
        cx.emit(&why);
        cx.publish("waiting", &false);
    }
}

impl Node for Peer {
    type Config = ();
    type Command = Command;
    type Event = Event;

    fn boot(_: &(), cx: &mut Context<Event>) -> Self {
        if let Some(&[byte]) = cx.read("byte") {
            cx.emit(&Event::Recovered(byte));
        }
        Self::default()
    }

    fn on_command(&mut self, cx: &mut Context<Event>, command: Command) {
        match command {
            Command::Greet(peer) => {
                self.greeting = true;
                send(cx, peer, b"H");
            }
            Command::Ask(peer) => {
                send(cx, peer, b"Q");
                (self.timeout, self.parts) = (Some(cx.set_timer(TIMEOUT, 0)), 0);
                cx.publish("waiting", &true);
            }
            Command::Tell(peer, number) => send(cx, peer, &[b'N', number]),
            Command::Store(byte) => {
                cx.write("byte", &[byte]);
                cx.sync(0);
            }
        }
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, from: SocketAddr, payload: &[u8]) {
        match *payload {
            [b'H'] => {
                if self.greeting {
                    cx.emit(&Event::Crossed);
                }
                send(cx, from, b"W");
            }
            [b'W'] => {
                self.greeting = false;
                cx.emit(&Event::Connected);
            }
            [b'Q'] => {
                send(cx, from, &[b'A', 1]);
                send(cx, from, &[b'A', 2]);
            }
            [b'A', part] if self.timeout.is_none() => cx.emit(&Event::Ignored(part)),
            [b'A', part] => {
                cx.emit(&Event::Got(part));
                self.parts += 1;
                if self.parts == 2 {
                    self.stop_waiting(cx, Event::Answered);
                }
            }
            [b'N', number] => cx.emit(&Event::Noted(number)),
            _ => {}
        }
    }

    fn on_timer(&mut self, cx: &mut Context<Event>, _: u64) {
        self.stop_waiting(cx, Event::TimedOut);
    }

    fn on_synced(&mut self, cx: &mut Context<Event>, _: u64) {
        cx.emit(&Event::Stored);
    }
}
