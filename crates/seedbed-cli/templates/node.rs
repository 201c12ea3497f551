//! A small node to start from: it pings a peer, and retries until the peer answers.
//!
//! Your own node belongs in `src/`, where it takes these names from `seedbed_node`.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use seedbed::prelude::*;
use serde::{Deserialize, Serialize};

// Labels for datagrams. Tests and logs see them; receivers do not.
kinds! { Ping, Pong }

const PING: u8 = 0;
const PONG: u8 = 1;

/// What a test can ask of the node.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Command {
    Ping { id: u8, peer: SocketAddr },
}

/// What the node reports. Checks see these, never its memory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Event {
    Answered { id: u8 },
}

pub(crate) struct Pinger {
    pending: BTreeMap<u8, SocketAddr>,
}

impl Pinger {
    fn ping(&self, cx: &mut Context<Event>, id: u8) {
        if let Some(&peer) = self.pending.get(&id) {
            cx.send(peer, &[PING, id], Ping);
            cx.set_peer_timer(peer, millis(200), id.into());
        }
    }
}

impl Node for Pinger {
    type Config = ();
    type Command = Command;
    type Event = Event;

    fn boot(_: &(), _: &mut Context<Event>) -> Self {
        Self { pending: BTreeMap::new() }
    }

    fn on_command(&mut self, cx: &mut Context<Event>, Command::Ping { id, peer }: Command) {
        self.pending.insert(id, peer);
        self.ping(cx, id);
    }

    fn on_timer(&mut self, cx: &mut Context<Event>, token: u64) {
        self.ping(cx, token as u8);
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, from: SocketAddr, payload: &[u8]) {
        match *payload {
            [PING, id] => cx.send(from, &[PONG, id], Pong),
            [PONG, id] => {
                // To watch seedbed catch a race, emit the event whether or not the ping was pending.
                let was_pending = self.pending.remove(&id).is_some();
                if was_pending {
                    cx.emit(&Event::Answered { id });
                }
            }
            _ => {}
        }
    }
}
