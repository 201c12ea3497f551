//! Whatever the faults, a connection delivers its bytes in order or reports that it has not, and every run replays.

use std::net::SocketAddr;

use seedbed::prelude::*;
use seedbed::{Link, LinkQuality, Tokio, TokioNode};
use seedbed_format::log::Filter;
use seedbed_format::{Attempt, Choices, Conclusion, Evidence, Run, Strategy};
use serde::{Deserialize, Serialize};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::fixture::{run, runner};

/// Echoes every connection. When it is told to, it sends so many random bytes through a peer.
struct Mirror;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Echoed {
    is_whole: bool,
}

async fn send_through(peer: SocketAddr, length: usize) -> io::Result<bool> {
    let mut dice = fastrand::Rng::with_seed(length as u64);
    let (sent, mut echo) = (Vec::from_iter((0..length).map(|_| dice.u8(..))), Vec::new());
    let (mut reader, mut writer) = TcpStream::connect(peer).await?.into_split();
    let write = async {
        for part in sent.chunks(length / 5 + 1) {
            writer.write_all(part).await?;
        }
        writer.shutdown().await
    };
    let outcome = tokio::try_join!(write, reader.read_to_end(&mut echo));
    assert!(sent.starts_with(&echo), "the echo has other bytes");
    outcome.map(|_| echo == sent)
}

impl TokioNode for Mirror {
    type Config = ();
    type Command = (SocketAddr, usize);
    type Event = Echoed;

    async fn run((): (), link: Link<Self>) {
        let listener = TcpListener::bind(("::", link.address().port())).await.unwrap();
        tokio::spawn(async move {
            loop {
                let (mut reader, mut writer) = listener.accept().await.unwrap().0.into_split();
                tokio::spawn(async move { io::copy(&mut reader, &mut writer).await });
            }
        });
        loop {
            let (peer, length) = link.command().await;
            tokio::spawn(async move {
                link.emit(&Echoed { is_whole: send_through(peer, length).await.unwrap_or(false) })
            });
        }
    }
}

/// With `breaks`, it allows faults that end connections, so an echo need not be whole.
#[seedbed::scenario(params(breaks = false))]
fn mirrors(sim: &mut Sim<Tokio<Mirror>>) -> Outcome {
    let breaks: bool = sim.param("breaks")?;
    let nodes = ["ada", "bob", "cy"].map(|name| sim.start(name, ()));
    sim.set_link(&nodes[..1], &nodes[2..], LinkQuality { loss: 0.1, ..LinkQuality::default() });
    let harmless = (Faults::all() - Faults::RESTART - Faults::WIPE - Faults::MOVE)
        | (Faults::SMALL_BUFFERS | Faults::DAMAGE | Faults::SPOOF | Faults::MTU | Faults::PREEMPT);
    sim.allow(if breaks { Faults::every() } else { harmless });
    for (index, length) in [1, 50, 3000, 20, 300_000, 9000, 700, 2, 40_000].into_iter().enumerate() {
        let peer = nodes[(index / 3 + 1) % 3];
        let address = if index % 2 == 0 { sim.view().address(peer) } else { sim.view().address_v6(peer) };
        sim.command(nodes[index % 3], (address, length));
    }
    if breaks {
        return sim.run_for(secs(30));
    }
    let all = sim.watch(event!(Echoed { is_whole: true }).times(9));
    sim.run_for(secs(20))?;
    sim.calm();
    sim.wait(all).within(secs(600))?;
    Ok(())
}

#[test]
fn bytes_stay_whole_and_in_order_under_every_strategy_and_each_run_replays() {
    let (mut runner, mut unseen) = (runner(), vec!["split", "reset", "small_buffers"]);
    let strategies = [Strategy::Guided, Strategy::Dense, Strategy::Pct, Strategy::Plain];
    for (seed, breaks) in (0..24).flat_map(|seed| [(seed, "false"), (seed, "true")]) {
        let run =
            Run { seed, strategy: strategies[seed as usize % 4], ..run("mirrors", &[("breaks", breaks)]) };
        let mut play = |choices| {
            let (attempt, mut log) = (Attempt::new(run.clone(), choices), Vec::new());
            let ending =
                runner.attempt(&Attempt { log: Some(Filter::default()), ..attempt }, |entry| log.push(entry));
            (ending.unwrap(), log)
        };
        let (ending, log) = play(Choices::Strategy);
        assert_eq!(ending.conclusion, Conclusion::Passed, "{run:?}");
        unseen.retain(|&fault| ending.coverage.faults.get(fault) != Some(&true));
        let (replay, again) = play(Choices::Recorded(ending.schedule.unwrap()));
        let difference = log.iter().zip(&again).find(|(one, other)| one != other);
        assert_eq!(replay.log_hash, ending.log_hash, "{run:?}: {difference:#?}");
    }
    assert!(unseen.is_empty(), "{unseen:?} never occurred");
}

#[test]
fn a_search_names_tcp_as_a_gap() {
    let run = Run { strategy: Strategy::Exhaustive, ..run("the_scenario_resets_both_ends", &[]) };
    let Evidence::Inconclusive(reasons) = runner().run(&run).unwrap().trace.evidence else {
        panic!("it passed")
    };
    assert!(reasons[0].contains("it cannot vary how TCP"), "{reasons:?}");
}
