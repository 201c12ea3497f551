//! The echo storm, as a [`Node`] and as plain tokio code.
//!
//! Each node keeps four 100-byte requests in flight until it has made its share. It picks each peer
//! with Zipf's law, so a few are busy. A peer answers with four parts of 1,100 bytes. A request ends
//! with its last part, or after 500 ms.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use seedbed::{Context, Dice, Label, Link, Node, TimerId, TokioNode};
use serde::{Deserialize, Serialize};
use tokio::net::UdpSocket;
use tokio::sync::oneshot;

/// A request and its parts.
pub const DATAGRAMS_PER_REQUEST: u64 = 1 + PARTS as u64;
/// How long a request may take.
pub const TIMEOUT: Duration = Duration::from_millis(500);

const SLOTS: usize = 4;
const PARTS: u8 = 4;
const REQUEST_LENGTH: usize = 100;
const REPLY_LENGTH: usize = 1100;
/// The part (zero in a request), the slot and the request's id. The id's low byte fills the rest.
const HEADER_LENGTH: usize = 10;

/// One node's place in the storm. Nodes must have consecutive numbers, at `Place::Lan` or `Place::Loopback`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Config {
    /// This node's rank in popularity, from 0.
    pub index: u32,
    /// How many nodes there are.
    pub nodes: u32,
    /// How many requests this node makes.
    pub requests: u64,
}

/// A node's last request has ended.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Done {
    /// How many of its requests expired.
    pub timeouts: u64,
}

/// The protocol, free of I/O, so that both nodes do the same work.
struct Requests {
    config: Config,
    address: SocketAddr,
    dice: Dice,
    started: u64,
    ended: u64,
    timeouts: u64,
    /// Each slot's request, and a bit for each part that it still lacks.
    slots: [(u64, u8); SLOTS],
}

enum Received {
    Request,
    LastPart { slot: usize },
    Other,
}

impl Requests {
    fn new(config: Config, address: SocketAddr, seed: u64) -> Self {
        let dice = Dice::new(seed, "peers");
        Self { config, address, dice, started: 0, ended: 0, timeouts: 0, slots: [(0, 0); SLOTS] }
    }

    /// The slot's next request and its peer, unless all have been made.
    fn start(&mut self, slot: usize) -> Option<(SocketAddr, [u8; REQUEST_LENGTH])> {
        self.slots[slot] = (0, 0);
        if self.started == self.config.requests {
            return None;
        }
        self.started += 1;
        self.slots[slot] = (self.started, (1 << PARTS) - 1);
        let mut request = [self.started as u8; REQUEST_LENGTH];
        request[..2].copy_from_slice(&[0, slot as u8]);
        request[2..HEADER_LENGTH].copy_from_slice(&self.started.to_le_bytes());
        Some((self.pick_peer(), request))
    }

    /// Draws rank `r` with weight `1/r`: an octave, a rank within it, and a chance to keep that.
    fn pick_peer(&mut self) -> SocketAddr {
        let SocketAddr::V4(own) = self.address else { panic!("the storm needs IPv4 addresses") };
        let Config { index, nodes, .. } = self.config;
        let spacing = if own.ip().is_loopback() { 1 } else { 256 };
        loop {
            let lowest = 1 << self.dice.below(u64::from(nodes.ilog2()) + 1);
            let rank = lowest + self.dice.below(lowest);
            let peer = rank as u32 - 1;
            if peer < nodes && peer != index && self.dice.chance(lowest, rank) {
                let ip = own.ip().to_bits() - index * spacing + peer * spacing;
                return (Ipv4Addr::from_bits(ip), own.port()).into();
            }
        }
    }

    fn receive(&mut self, datagram: &[u8]) -> Received {
        let Some(&[part, slot, id @ ..]) = datagram.first_chunk::<HEADER_LENGTH>() else {
            return Received::Other;
        };
        match (part, self.slots.get_mut(usize::from(slot))) {
            (0, _) => Received::Request,
            (1..=PARTS, Some((awaited, lacking @ 1..))) if *awaited == u64::from_le_bytes(id) => {
                *lacking &= !(1 << (part - 1));
                if *lacking == 0 { Received::LastPart { slot: slot.into() } } else { Received::Other }
            }
            _ => Received::Other,
        }
    }

    /// Counts a request's end, and says so if it was the last.
    fn end(&mut self, expired: bool) -> Option<Done> {
        self.ended += 1;
        self.timeouts += u64::from(expired);
        (self.ended == self.config.requests).then_some(Done { timeouts: self.timeouts })
    }
}

/// The reply to `request`, with its part still to be set.
fn reply(request: &[u8]) -> [u8; REPLY_LENGTH] {
    let mut reply = [request[2]; REPLY_LENGTH];
    reply[..HEADER_LENGTH].copy_from_slice(&request[..HEADER_LENGTH]);
    reply
}

/// The storm as a state machine.
pub struct Echo {
    requests: Requests,
    timers: [Option<TimerId>; SLOTS],
}

impl Echo {
    fn start(&mut self, cx: &mut Context<Done>, slot: usize) {
        self.timers[slot] = self.requests.start(slot).map(|(peer, request)| {
            cx.send(peer, &request, Label::NONE);
            cx.set_timer(TIMEOUT, slot as u64)
        });
    }

    fn end(&mut self, cx: &mut Context<Done>, slot: usize, expired: bool) {
        if let Some(done) = self.requests.end(expired) {
            cx.emit(&done);
        }
        self.start(cx, slot);
    }
}

impl Node for Echo {
    type Config = Config;
    type Command = ();
    type Event = Done;

    fn boot(config: &Config, cx: &mut Context<Done>) -> Self {
        let requests = Requests::new(*config, cx.address(), u64::from_le_bytes(cx.random()));
        let mut echo = Self { requests, timers: [None; SLOTS] };
        (0..SLOTS).for_each(|slot| echo.start(cx, slot));
        echo
    }

    fn on_datagram(&mut self, cx: &mut Context<Done>, from: SocketAddr, payload: &[u8]) {
        match self.requests.receive(payload) {
            Received::Request => {
                let mut reply = reply(payload);
                for part in 1..=PARTS {
                    reply[0] = part;
                    cx.send(from, &reply, Label::NONE);
                }
            }
            Received::LastPart { slot } => {
                self.timers[slot].into_iter().for_each(|timer| cx.cancel_timer(timer));
                self.end(cx, slot, false);
            }
            Received::Other => {}
        }
    }

    fn on_timer(&mut self, cx: &mut Context<Done>, slot: u64) {
        self.end(cx, slot as usize, true);
    }
}

/// The storm as ordinary tokio code: a receive loop, and a task for each slot.
pub struct TokioEcho {
    socket: UdpSocket,
    requests: Mutex<Requests>,
    answered: Mutex<[Option<oneshot::Sender<()>>; SLOTS]>,
}

impl TokioEcho {
    async fn keep_requesting(self: Arc<Self>, slot: usize, link: Link<Self>) {
        loop {
            let Some((peer, request)) = self.requests.lock().unwrap().start(slot) else { return };
            let (answered, answer) = oneshot::channel();
            self.answered.lock().unwrap()[slot] = Some(answered);
            self.socket.send_to(&request, peer).await.unwrap();
            let expired = tokio::time::timeout(TIMEOUT, answer).await.is_err();
            if let Some(done) = self.requests.lock().unwrap().end(expired) {
                link.emit(&done);
            }
        }
    }

    async fn keep_receiving(self: Arc<Self>) {
        let mut buffer = [0; 1280];
        loop {
            let (length, from) = self.socket.recv_from(&mut buffer).await.unwrap();
            let received = self.requests.lock().unwrap().receive(&buffer[..length]);
            match received {
                Received::Request => {
                    let mut reply = reply(&buffer);
                    for part in 1..=PARTS {
                        reply[0] = part;
                        self.socket.send_to(&reply, from).await.unwrap();
                    }
                }
                Received::LastPart { slot } => {
                    self.answered.lock().unwrap()[slot].take().map(|answered| answered.send(()));
                }
                Received::Other => {}
            }
        }
    }
}

impl TokioNode for TokioEcho {
    type Config = Config;
    type Command = ();
    type Event = Done;

    async fn run(config: Config, link: Link<Self>) {
        let echo = Arc::new(Self {
            socket: UdpSocket::bind(link.address()).await.unwrap(),
            requests: Mutex::new(Requests::new(config, link.address(), rand::random())),
            answered: Mutex::default(),
        });
        for slot in 0..SLOTS {
            tokio::spawn(echo.clone().keep_requesting(slot, link));
        }
        tokio::spawn(echo.keep_receiving());
        std::future::pending().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peers_are_picked_by_zipfs_law_and_never_oneself() {
        let config = Config { index: 4, nodes: 6, requests: 0 };
        let mut requests = Requests::new(config, ([10, 0, 4, 1], 1).into(), 1);
        let mut picks = [0u32; 6];
        for _ in 0..135_000 {
            let SocketAddr::V4(peer) = requests.pick_peer() else { unreachable!() };
            picks[usize::from(peer.ip().octets()[2])] += 1;
        }
        for (seen, expected) in picks.into_iter().zip([60_000, 30_000, 20_000, 15_000, 0, 10_000]) {
            assert!(seen.abs_diff(expected) <= expected / 25, "{picks:?}");
        }
    }
}
