//! A tokio node that asks, answers and stores as [`Peer`](crate::peer::Peer) does.

use seedbed::{Link, TokioNode};
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep_until};

use crate::peer::{Command, Event, TIMEOUT, label};

pub struct TokioPeer;

impl TokioNode for TokioPeer {
    type Config = ();
    type Command = Command;
    type Event = Event;

    async fn run(_: (), link: Link<Self>) {
        link.classify_with(|_, payload: &[u8]| label(payload));
        if let Some(bytes) = link.read("byte") {
            link.emit(&Event::Recovered(bytes[0]));
        }
        let socket = UdpSocket::bind(link.address()).await.unwrap();
        let (mut deadline, mut parts) = (None, 0);
        let mut buffer = [0; 2];
        loop {
            tokio::select! {
                // A datagram that is there already wins against the deadline.
                biased;
                Ok((length, from)) = socket.recv_from(&mut buffer) => match buffer[..length] {
                    [b'Q'] => {
                        socket.send_to(&[b'A', 1], from).await.unwrap();
                        socket.send_to(&[b'A', 2], from).await.unwrap();
                    }
                    [b'A', part] if deadline.is_none() => link.emit(&Event::Ignored(part)),
                    [b'A', part] => {
                        link.emit(&Event::Got(part));
                        parts += 1;
                        if parts == 2 {
                            deadline = None;
                            link.emit(&Event::Answered);
                        }
                    }
                    _ => {}
                },
                () = async { sleep_until(deadline.unwrap()).await }, if deadline.is_some() => {
                    deadline = None;
                    link.emit(&Event::TimedOut);
                }
                command = link.command() => match command {
                    Command::Ask(peer) => {
                        socket.send_to(b"Q", peer).await.unwrap();
                        (deadline, parts) = (Some(Instant::now() + TIMEOUT), 0);
                    }
                    Command::Store(byte) => {
                        link.write("byte", &[byte]);
                        link.sync().await;
                        link.emit(&Event::Stored);
                    }
                    other => panic!("this node does not take {other:?}"),
                },
            }
        }
    }
}
