//! A node that sends numbered requests, and should apply each request that it receives only once.

use seedbed::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::net::SocketAddr;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Config {
    /// The bug: the node recognises a copy only of the request that it applied last.
    pub forgetful: bool,
}

/// Asks the node to send its next request to this address.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct SendTo(pub SocketAddr);

/// The node has applied a request.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Applied {
    pub from: SocketAddr,
    pub number: u32,
}

pub struct Peer {
    config: Config,
    sent: u32,
    applied: BTreeSet<Applied>,
}

impl Node for Peer {
    type Config = Config;
    type Command = SendTo;
    type Event = Applied;

    fn boot(config: &Config, _: &mut Context<Applied>) -> Self {
        Self { config: *config, sent: 0, applied: BTreeSet::new() }
    }

    fn on_command(&mut self, cx: &mut Context<Applied>, SendTo(peer): SendTo) {
        self.sent += 1;
        cx.send(peer, &self.sent.to_be_bytes(), Label::NONE);
    }

    fn on_datagram(&mut self, cx: &mut Context<Applied>, from: SocketAddr, payload: &[u8]) {
        let Ok(bytes) = payload.try_into() else { return };
        let request = Applied { from, number: u32::from_be_bytes(bytes) };
        if self.applied.contains(&request) {
            return;
        }
        if self.config.forgetful {
            self.applied.clear();
        }
        cx.emit(&request);
        self.applied.insert(request);
    }
}
