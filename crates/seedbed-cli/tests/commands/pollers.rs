//! A native node and a tokio node with the same bugs, whose parameters stand in for edits to their code.
//!
//! Each asks its peer a numbered question every 100 ms, from its own timer. A wait at boot therefore changes the id and
//! the time of every datagram.

use std::net::SocketAddr;
use std::time::Duration;

use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};
use serde::{Deserialize, Serialize};
use tokio::net::UdpSocket;
use tokio::time::{interval, sleep};

kinds! { Question, Answer }

const INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Config {
    peer: Option<SocketAddr>,
    boot_wait: Duration,
    /// A bug: an answer to an earlier question is taken for the answer to the latest.
    takes_late: bool,
    /// A bug: an answer that arrives twice is reported twice.
    takes_twice: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Taken {
    Right,
    Late,
    Twice,
}

pub struct Poller {
    config: Config,
    asked: u8,
    is_answered: bool,
}

impl Poller {
    fn new(config: Config) -> Self {
        Self { config, asked: 0, is_answered: false }
    }

    fn next_question(&mut self) -> [u8; 2] {
        (self.asked, self.is_answered) = (self.asked + 1, false);
        [b'?', self.asked]
    }

    fn take(&mut self, number: u8) -> Option<Taken> {
        if number != self.asked {
            self.config.takes_late.then_some(Taken::Late)
        } else if std::mem::replace(&mut self.is_answered, true) {
            self.config.takes_twice.then_some(Taken::Twice)
        } else {
            Some(Taken::Right)
        }
    }
}

impl Node for Poller {
    type Config = Config;
    type Command = ();
    type Event = Taken;

    fn boot(&config: &Config, cx: &mut Context<Taken>) -> Self {
        let mut node = Self::new(config);
        if config.boot_wait.is_zero() {
            node.on_timer(cx, 0);
        } else {
            cx.set_timer(config.boot_wait, 0);
        }
        node
    }

    fn on_timer(&mut self, cx: &mut Context<Taken>, _: u64) {
        if let Some(peer) = self.config.peer {
            cx.send(peer, &self.next_question(), Question);
            cx.set_timer(INTERVAL, 0);
        }
    }

    fn on_datagram(&mut self, cx: &mut Context<Taken>, from: SocketAddr, payload: &[u8]) {
        if payload[0] == b'?' {
            cx.send(from, &[b'!', payload[1]], Answer);
        } else if let Some(taken) = self.take(payload[1]) {
            cx.emit(&taken);
        }
    }
}

struct TokioPoller;

impl TokioNode for TokioPoller {
    type Config = Config;
    type Command = ();
    type Event = Taken;

    async fn run(config: Config, link: Link<Self>) {
        link.classify_with(|_, payload: &[u8]| {
            Label::from(if payload[0] == b'?' { Question } else { Answer })
        });
        let socket = UdpSocket::bind(link.address()).await.unwrap();
        if !config.boot_wait.is_zero() {
            sleep(config.boot_wait).await;
        }
        let (mut poller, mut ticks, mut payload) = (Poller::new(config), interval(INTERVAL), [0; 2]);
        loop {
            tokio::select! {
                Ok((_, from)) = socket.recv_from(&mut payload) => {
                    if payload[0] == b'?' {
                        socket.send_to(&[b'!', payload[1]], from).await.unwrap();
                    } else if let Some(taken) = poller.take(payload[1]) {
                        link.emit(&taken);
                    }
                }
                _ = ticks.tick(), if config.peer.is_some() => {
                    socket.send_to(&poller.next_question(), config.peer.unwrap()).await.unwrap();
                }
            }
        }
    }
}

/// Declares a scenario in which Ada polls Bob for two seconds.
macro_rules! polling {
    ($name:ident, $node:ty) => {
        #[seedbed::test(
                                            seeds = 30,
                                            faults = [duplicate, delay],
                                            strategy = dense,
                                            params(boot_wait = 0, takes_late = true, takes_twice = false)
                                        )]
        #[ignore = "red on purpose; `known` and `nearby` run it"]
        fn $name(sim: &mut Sim<$node>) -> Outcome {
            let config = Config {
                peer: None,
                boot_wait: millis(sim.param("boot_wait")?),
                takes_late: sim.param("takes_late")?,
                takes_twice: sim.param("takes_twice")?,
            };
            let bob = sim.start("bob", config);
            sim.start("ada", Config { peer: Some(sim.view().address(bob)), ..config });
            sim.never("taken-once", event!(Taken::Twice)).over(..secs(2));
            sim.never("taken-in-time", event!(Taken::Late)).during(secs(2))
        }
    };
}

polling!(polls, Poller);
polling!(polls_on_tokio, Tokio<TokioPoller>);
