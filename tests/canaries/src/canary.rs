//! A node that returns each datagram with the result of one of the [`cases`].

use std::net::SocketAddr;
use std::time::Duration;

use seedbed::{Context, Label, Link, Node, TokioNode};
use tokio::net::UdpSocket;

use crate::cases;

/// The case that keeps a node busy at one virtual instant.
pub const LIVELOCK: &str = "livelock";
/// The case that answers each datagram with a thousand.
pub const FLOOD: &str = "flood";

/// The canary. Its configuration names its case, a command gives it a peer to greet, and it emits
/// each text that it sends. It can run as a state machine or as tokio code.
pub struct Canary {
    case: String,
}

impl Canary {
    /// What to send back, and how often.
    fn answer(&self) -> (String, usize) {
        match cases::find(&self.case) {
            Some(case) => (case(), 1),
            None => (" ".repeat(1000), if self.case == FLOOD { 1000 } else { 1 }),
        }
    }
}

impl Node for Canary {
    type Config = String;
    type Command = SocketAddr;
    type Event = String;

    fn boot(case: &String, _: &mut Context<String>) -> Self {
        Self { case: case.clone() }
    }

    fn on_command(&mut self, cx: &mut Context<String>, peer: SocketAddr) {
        cx.send(peer, b"hello", Label::NONE);
    }

    fn on_datagram(&mut self, cx: &mut Context<String>, from: SocketAddr, _: &[u8]) {
        if self.case == LIVELOCK {
            self.on_timer(cx, 0);
        }
        let (text, copies) = self.answer();
        (0..copies).for_each(|_| cx.send(from, text.as_bytes(), Label::NONE));
        cx.emit(&text);
    }

    fn on_timer(&mut self, cx: &mut Context<String>, token: u64) {
        cx.set_timer(Duration::ZERO, token);
    }
}

impl TokioNode for Canary {
    type Config = String;
    type Command = SocketAddr;
    type Event = String;

    async fn run(case: String, link: Link<Self>) {
        let (canary, socket) = (Self { case }, UdpSocket::bind(link.address()).await.unwrap());
        // In a task, where tokio would swallow a panic.
        tokio::spawn(async move {
            loop {
                tokio::select! {
                    peer = link.command() => drop(socket.send_to(b"hello", peer).await),
                    Ok((_, from)) = socket.recv_from(&mut []) => canary.reply(&socket, from, link).await,
                }
            }
        });
        std::future::pending().await
    }
}

impl Canary {
    async fn reply(&self, socket: &UdpSocket, to: SocketAddr, link: Link<Self>) {
        if self.case == LIVELOCK {
            loop {
                tokio::task::yield_now().await;
            }
        }
        let (text, copies) = self.answer();
        for _ in 0..copies {
            socket.send_to(text.as_bytes(), to).await.unwrap();
        }
        link.emit(&text);
    }
}
