//! A full mesh of heartbeats on tokio, for what only a process can do: end, spawn tasks and open sockets.

use seedbed::discovery::small::{Answer, Lookup, Promises, Start};
use seedbed::prelude::*;
use seedbed::{Link, TokioNode};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::net::UdpSocket;
use tokio::time::{Instant, interval, sleep};

const ROUND: Duration = secs(2);
const EXPIRY: Duration = secs(10);

pub const PROMISES: Promises = Promises { settling: secs(20), ..Promises::LISTS };

pub struct Mesh;

/// Says whether an earlier boot has left the lock file.
fn is_locked() -> bool {
    let Ok(file) = File::create_new("/home/node/lock") else { return true };
    file.sync_all().unwrap();
    File::open("/home/node").unwrap().sync_all().unwrap();
    false
}

impl TokioNode for Mesh {
    const MAY_RETURN: bool = true;
    /// With the name of its quirk, which need not be a defect.
    type Config = (Start, String);
    type Command = Lookup;
    type Event = Answer;

    async fn run((Start { own, bootnodes }, quirk): Self::Config, link: Link<Self>) {
        if quirk == "keeps-its-lock" && is_locked() {
            return;
        }
        // A socket that is bound to one address hears nothing after a roam.
        let socket = UdpSocket::bind(("0.0.0.0", link.address().port())).await.unwrap();
        let (mut rounds, mut buffer, mut sockets) = (interval(ROUND), [0; 1400], Vec::new());
        let (mut peers, mut hints) = (BTreeMap::<String, (SocketAddr, Instant)>::new(), BTreeSet::new());
        loop {
            tokio::select! {
                Lookup { ticket, .. } = link.command() => {
                    match quirk.as_str() {
                        "leaks-a-socket-per-lookup" => sockets.push(UdpSocket::bind("0.0.0.0:0").await),
                        "sleeps-after-each-lookup" => drop(tokio::spawn(sleep(secs(240)))),
                        _ => {}
                    }
                    let own_v6 = link.address_v6().filter(|_| quirk == "lists-its-ipv6");
                    link.emit(&Answer::new(ticket, peers.values().map(|peer| peer.0).chain(own_v6)));
                }
                Ok((length, from)) = socket.recv_from(&mut buffer) => {
                    if let Ok((name, others)) = postcard::from_bytes::<(String, Vec<SocketAddr>)>(&buffer[..length]) {
                        peers.insert(name, (from, Instant::now()));
                        hints.extend(others);
                    }
                }
                _ = rounds.tick() => {
                    let expired = peers.extract_if(.., |_, peer| peer.1.elapsed() >= EXPIRY).count();
                    match quirk.as_str() {
                        "ends-when-it-evicts" if expired > 0 => return,
                        "leaks-sleeps" => (0..2).for_each(|_| drop(tokio::spawn(sleep(secs(86_400))))),
                        "floods-a-group" => for _ in 0..40 {
                            socket.send_to(&[0; 1200], "224.0.0.251:5353").await.unwrap();
                        },
                        "leaks-sockets" => sockets.push(UdpSocket::bind("0.0.0.0:0").await),
                        _ => {}
                    }
                    let known = Vec::from_iter(peers.values().map(|peer| peer.0));
                    let heartbeat = postcard::to_stdvec(&(&own.name, &known)).unwrap();
                    hints.extend(known.into_iter().chain(bootnodes.iter().map(|bootnode| bootnode.1)));
                    for to in std::mem::take(&mut hints).into_iter().filter(|&to| to != link.address()) {
                        _ = socket.send_to(&heartbeat, to).await;
                    }
                }
            }
        }
    }
}
