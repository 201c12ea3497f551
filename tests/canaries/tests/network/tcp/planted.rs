//! Four races that are planted in a small peer-to-peer protocol. The default strategy catches and shrinks each.
//!
//! Every node keeps one session with each peer. The dialler greets, the other end welcomes it, and then the higher node sends a
//! numbered message now and then. If two dials cross, the one from the lower node stays.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};
use seedbed_format::{Run, RunOutcome};
use serde::{Deserialize, Serialize};
use tokio::io::{self, AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, LocalSet, spawn_local};
use tokio::time::{sleep, timeout};

use crate::fixture::{run, runner};

const PERIOD: Duration = millis(500);
const SILENCE_MAX: Duration = secs(5);
const REDIAL: Duration = secs(2);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Config {
    own: u32,
    addresses: Vec<SocketAddr>,
    bug: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Heard(u32);

struct Peer {
    config: Config,
    link: Link<Self>,
    /// For each peer, the task of its session, and whether the lower node dialled that.
    sessions: RefCell<BTreeMap<u32, (AbortHandle, bool)>>,
}

impl Peer {
    fn has(&self, bug: &str) -> bool {
        self.config.bug == bug
    }

    /// A message is a number and its inverse.
    async fn receive(&self, from: &mut (impl AsyncRead + Unpin)) -> io::Result<u32> {
        let mut bytes = [0; 8];
        let count = if self.has("split") {
            from.read(&mut bytes).await?
        } else {
            from.read_exact(&mut bytes).await?
        };
        if count == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let word = u64::from_be_bytes(bytes);
        assert!(word as u32 == !(word >> 32) as u32, "a message is garbled");
        Ok(word as u32)
    }

    async fn send(to: &mut (impl AsyncWriteExt + Unpin), number: u32) -> io::Result<()> {
        to.write_u64(u64::from(!number) << 32 | u64::from(number)).await
    }

    async fn dial(self: &Rc<Self>, peer: u32) -> io::Result<()> {
        let mut stream = TcpStream::connect(self.config.addresses[peer as usize]).await?;
        Self::send(&mut stream, self.config.own).await?;
        if self.has("handshake") {
            // Whatever has come right behind the welcome is thrown away with the buffer.
            self.receive(&mut BufReader::new(&mut stream)).await?;
        } else {
            self.receive(&mut stream).await?;
        }
        self.adopt(peer, stream, self.config.own < peer);
        Ok(())
    }

    async fn welcome(self: Rc<Self>, mut stream: TcpStream) -> io::Result<()> {
        let peer = self.receive(&mut stream).await?;
        Self::send(&mut stream, self.config.own).await?;
        self.adopt(peer, stream, peer < self.config.own);
        Ok(())
    }

    fn session(&self, peer: u32) -> Option<(AbortHandle, bool)> {
        self.sessions.borrow().get(&peer).filter(|(task, _)| !task.is_finished()).cloned()
    }

    fn adopt(self: &Rc<Self>, peer: u32, stream: TcpStream, is_preferred: bool) {
        if let Some((task, was_preferred)) = self.session(peer) {
            let is_own_dial = is_preferred == (self.config.own < peer);
            assert!(!(self.has("crossed") && is_own_dial), "a peer is dialled only if it has no session");
            if was_preferred && !is_preferred || self.has("half-open") && was_preferred == is_preferred {
                return;
            }
            task.abort();
        }
        let task = spawn_local(self.clone().converse(peer, stream));
        self.sessions.borrow_mut().insert(peer, (task.abort_handle(), is_preferred));
    }

    async fn converse(self: Rc<Self>, peer: u32, mut stream: TcpStream) -> io::Result<()> {
        for number in 0.. {
            // Only the higher node speaks, so the lower learns of a lost peer by nothing but the silence.
            if self.config.own > peer {
                sleep(PERIOD).await;
                Self::send(&mut stream, number).await?;
                continue;
            }
            let patience = if self.has("half-open") { Duration::MAX } else { SILENCE_MAX };
            assert!(timeout(patience, self.receive(&mut stream)).await?? == number, "a message is missing");
            self.link.emit(&Heard(peer));
        }
        Ok(())
    }

    async fn stay_connected(self: Rc<Self>, peer: u32) {
        loop {
            sleep(if self.config.own < peer { REDIAL / 2 } else { REDIAL }).await;
            if self.session(peer).is_none() {
                _ = timeout(SILENCE_MAX, self.dial(peer)).await;
            }
        }
    }
}

impl TokioNode for Peer {
    type Config = Config;
    type Command = ();
    type Event = Heard;

    async fn run(config: Config, link: Link<Self>) {
        let listener = TcpListener::bind(link.address()).await.unwrap();
        let node = Rc::new(Self { config, link, sessions: RefCell::default() });
        let serve = async {
            for peer in (0..node.config.addresses.len() as u32).filter(|&peer| peer != node.config.own) {
                spawn_local(node.clone().stay_connected(peer));
            }
            loop {
                spawn_local(timeout(SILENCE_MAX, node.clone().welcome(listener.accept().await.unwrap().0)));
            }
        };
        LocalSet::new().run_until(serve).await
    }
}

#[seedbed::scenario(params(bug = "", faulty = true))]
fn sessions(sim: &mut Sim<Tokio<Peer>>) -> Outcome {
    const NODES: u32 = 5;
    let (bug, addresses): (String, Vec<_>) =
        (sim.param("bug")?, (0..NODES).map(|node| sim.view().address(NodeId(node))).collect());
    let config = |own| Config { own, addresses: addresses.clone(), bug: bug.clone() };
    let (ada, _bob) = (sim.start("ada", config(0)), sim.start("bob", config(1)));
    (2..NODES).for_each(|own| _ = sim.background(format!("n{own}"), || config(own), sim.now()));
    sim.allow_any_workload();
    if sim.param("faulty")? {
        sim.allow(Faults::all() - Faults::MOVE);
    }
    sim.run_for(secs(15))?;
    sim.calm();
    sim.run_for(secs(30))?;
    sim.wait(event!(Heard(1)).on(ada)).within(secs(1))?;
    Ok(())
}

fn catch(bug: &str, symptom: &str) {
    let mut runner = runner();
    let calm = run("sessions", &[("bug", bug), ("faulty", "false")]);
    assert_eq!(runner.run(&calm).unwrap().verdict.outcome, RunOutcome::Pass, "it is no race");

    let mut runs =
        (0..100).map(|seed| runner.run(&Run { seed, ..run("sessions", &[("bug", bug)]) }).unwrap());
    let failed = runs.find(|run| run.verdict.outcome != RunOutcome::Pass).expect("some seed catches it");
    let example = runner.polish(&failed.trace).unwrap();
    let (failure, shrunk) = (failed.verdict.failure().unwrap(), &example.artifact().unwrap().shrunk);
    assert!(format!("{failure:?}").contains(symptom), "{failure:?}");
    let size = (shrunk.participants.len(), shrunk.schedule.decisions());
    assert!(size.0 <= 3 && size.1 <= 12, "it has so many nodes and decisions: {size:?}");
}

#[test]
fn bytes_that_are_lost_with_the_buffer_of_a_handshake_are_caught() {
    catch("handshake", "a message is");
}

#[test]
fn crossed_dials_are_caught() {
    catch("crossed", "only if it has no session");
}

#[test]
fn a_message_that_is_split_across_reads_is_caught() {
    catch("split", "a message is garbled");
}

#[test]
fn a_connection_that_a_restart_leaves_half_open_is_caught() {
    catch("half-open", "Heard");
}

#[test]
fn the_protocol_without_a_planted_race_passes() {
    let mut runner = runner();
    for seed in 0..60 {
        let verdict = runner.run(&Run { seed, ..run("sessions", &[]) }).unwrap().verdict;
        assert_eq!(verdict.outcome, RunOutcome::Pass, "{seed}: {verdict:?}");
    }
}
