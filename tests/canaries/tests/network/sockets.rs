//! What tokio code finds of sockets and clocks where the network, pauses and faults come into it.

use std::io;
use std::net::SocketAddr;
use std::time::Instant;

use seedbed::prelude::*;
use seedbed::{Impairment, Link, SendError, Tokio, TokioNode};
use serde::{Deserialize, Serialize};
use tokio::net::UdpSocket;
use tokio::time::{sleep, timeout};

/// Does one job on a socket at its own address, and emits what came of it.
struct Worker;

#[derive(PartialEq, Serialize, Deserialize)]
enum Job {
    /// Sends one datagram to each address.
    Send(Vec<SocketAddr>),
    /// Waits for a datagram, and counts those that can then be read.
    CountBatch,
    /// Blocks its thread for 100 ms, and counts the datagrams that can then be read.
    SleepAndCount,
    /// Connects, sends, and waits a second for an answer.
    Ask(SocketAddr),
    /// Sends ten times a second, and panics at an error if it is careless.
    KeepSending {
        to: SocketAddr,
        careless: bool,
    },
    /// Polls its socket until a datagram is there.
    SpinOnSocket,
    SpinOnClock,
    SpinOnCycleCounter,
    /// Sleeps while another task never stops yielding.
    SleepBesideSpinner,
}

impl Job {
    async fn run(self, socket: UdpSocket) -> io::Result<usize> {
        let start = Instant::now();
        match self {
            Self::Send(addresses) => {
                for address in addresses {
                    socket.send_to(b"x", address).await?;
                }
            }
            Self::CountBatch => {
                socket.readable().await?;
                return Ok(std::iter::from_fn(|| socket.try_recv(&mut [0]).ok()).count());
            }
            Self::SleepAndCount => {
                let socket = socket.into_std()?;
                std::thread::sleep(millis(100));
                return Ok(std::iter::from_fn(|| socket.recv(&mut [0]).ok()).count());
            }
            Self::Ask(peer) => {
                socket.connect(peer).await?;
                socket.send(b"x").await?;
                timeout(secs(1), socket.recv(&mut [0])).await??;
            }
            Self::KeepSending { to, careless } => loop {
                assert!(socket.send_to(b"x", to).await.is_ok() || !careless, "the send failed");
                sleep(millis(100)).await;
            },
            Self::SpinOnSocket => {
                let socket = socket.into_std()?;
                while socket.recv(&mut [0]).is_err() {}
            }
            Self::SpinOnClock => while start.elapsed() < secs(1) {},
            Self::SpinOnCycleCounter => {
                // SAFETY: every x86-64 processor has the instruction.
                let cycles = || unsafe { std::arch::x86_64::_rdtsc() };
                let first = cycles();
                while cycles() - first < 1_000_000 {}
            }
            Self::SleepBesideSpinner => {
                let spin = async {
                    loop {
                        tokio::task::yield_now().await;
                    }
                };
                _ = timeout(millis(5), spin).await;
            }
        }
        Ok(0)
    }
}

impl TokioNode for Worker {
    type Config = Job;
    type Command = ();
    type Event = Result<usize, String>;

    async fn run(job: Job, link: Link<Self>) {
        let socket = UdpSocket::bind(link.address()).await.unwrap();
        link.emit(&job.run(socket).await.map_err(|error| error.kind().to_string()));
    }
}

type Workers = Sim<Tokio<Worker>>;

#[track_caller]
fn expect(sim: &mut Workers, node: NodeId, expected: Result<usize, io::ErrorKind>) -> Outcome {
    let seen = sim.wait(event!(_).on(node)).within(secs(2))?;
    sim.check_eq("the job's result", seen.event, expected.map_err(|kind| kind.to_string()))
}

/// Starts a node that waits for datagrams, and returns it with its address and one of its closed ports.
fn listener(sim: &mut Workers) -> (NodeId, SocketAddr, SocketAddr) {
    let bob = sim.start("bob", Job::CountBatch);
    let address = sim.view().address(bob);
    (bob, address, (address.ip(), 1).into())
}

#[seedbed::test(seeds = 3)]
fn a_resumed_node_reads_its_backlog_at_once_even_if_the_last_datagram_is_refused(
    sim: &mut Workers,
) -> Outcome {
    let (bob, open, closed) = listener(sim);
    sim.pause(bob);
    sim.start("ada", Job::Send(vec![open, open, open, closed]));
    sim.run_for(secs(1))?;
    sim.resume(bob);
    expect(sim, bob, Ok(3))
}

#[seedbed::test(seeds = 1)]
fn a_sleep_that_ends_in_a_pause_holds_up_no_later_datagram(sim: &mut Workers) -> Outcome {
    let bob = sim.start("bob", Job::SleepAndCount);
    sim.run_for(millis(50))?;
    sim.pause(bob);
    sim.run_for(millis(500))?;
    sim.start("ada", Job::Send(vec![sim.view().address(bob); 3]));
    sim.run_for(secs(1))?;
    sim.resume(bob);
    expect(sim, bob, Ok(3))
}

#[seedbed::test(seeds = 1)]
fn a_split_backlog_comes_one_datagram_at_a_time(sim: &mut Workers) -> Outcome {
    sim.split_backlogs();
    let (bob, open, _) = listener(sim);
    sim.pause(bob);
    sim.start("ada", Job::Send(vec![open; 3]));
    sim.run_for(secs(1))?;
    sim.resume(bob);
    expect(sim, bob, Ok(1))
}

#[seedbed::test(seeds = 3)]
fn a_connected_socket_hears_of_another_nodes_closed_port(sim: &mut Workers) -> Outcome {
    let (.., closed) = listener(sim);
    let ada = sim.start("ada", Job::Ask(closed));
    expect(sim, ada, Err(io::ErrorKind::ConnectionRefused))?;
    sim.check("the news took a round trip", sim.now().elapsed() >= millis(20))
}

#[seedbed::test(seeds = 1)]
fn a_node_that_is_down_says_nothing(sim: &mut Workers) -> Outcome {
    let (bob, address, _) = listener(sim);
    sim.crash(bob);
    let ada = sim.start("ada", Job::Ask(address));
    expect(sim, ada, Err(io::ErrorKind::TimedOut))
}

#[seedbed::test(seeds = 1)]
fn a_scenario_can_make_sends_fail_for_a_while(sim: &mut Workers) -> Outcome {
    let (_, address, _) = listener(sim);
    let ada = sim.start("ada", Job::Send(vec![address]));
    expect(sim, ada, Ok(0))?;
    sim.impair(ada, Impairment::FailedSends(SendError::NoRoute));
    sim.restart(ada);
    expect(sim, ada, Err(io::ErrorKind::NetworkUnreachable))?;
    sim.restore(ada);
    sim.restart(ada);
    expect(sim, ada, Ok(0))
}

fn keep_sending(sim: &mut Workers, careless: bool) -> Outcome {
    let (_, to, _) = listener(sim);
    sim.start("ada", Job::KeepSending { to, careless });
    sim.run_for(secs(30))
}

#[seedbed::test(seeds = 10, faults = [failed_send], fails = "no-panic")]
fn a_strategy_finds_a_send_that_is_assumed_to_succeed(sim: &mut Workers) -> Outcome {
    keep_sending(sim, true)
}

#[seedbed::test(seeds = 10, faults = [failed_send])]
fn a_careful_sender_survives_failed_sends(sim: &mut Workers) -> Outcome {
    keep_sending(sim, false)
}

#[seedbed::test(seeds = 10, faults = all)]
fn sends_fail_only_if_that_fault_is_named(sim: &mut Workers) -> Outcome {
    keep_sending(sim, true)
}

#[seedbed::test(seeds = 1)]
fn a_datagram_reaches_a_node_that_spins_on_its_socket(sim: &mut Workers) -> Outcome {
    let bob = sim.start("bob", Job::SpinOnSocket);
    sim.start("ada", Job::Send(vec![sim.view().address(bob)]));
    expect(sim, bob, Ok(0))
}

#[seedbed::test(seeds = 1)]
fn time_passes_for_each_kind_of_busy_wait(sim: &mut Workers) -> Outcome {
    for (name, job) in
        [("ada", Job::SpinOnClock), ("bob", Job::SpinOnCycleCounter), ("cy", Job::SleepBesideSpinner)]
    {
        let node = sim.start(name, job);
        expect(sim, node, Ok(0))?;
    }
    sim.check("the world waited for the clock", (secs(1)..millis(1020)).contains(&sim.now().elapsed()))
}
