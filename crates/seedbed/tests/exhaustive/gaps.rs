//! A search says what it could not vary, and is then not complete.

use seedbed::prelude::*;
use seedbed::{Action, Forgery, Link, LinkQuality, SearchLimits, Tokio, TokioNode};
use seedbed_runner::Search;

use crate::node::Act::*;
use crate::node::Command::{self, Handle};
use crate::node::{AsyncScribe, Event, Letter, Scribe, rule, start};
use crate::{outcomes, run, runner};

/// Sends to Bob at a port where he does not listen, from a socket that hears of that.
struct Prober;

impl TokioNode for Prober {
    type Config = ();
    type Command = Command;
    type Event = Event;

    async fn run((): (), link: Link<Self>) {
        let socket = tokio::net::UdpSocket::bind(link.address()).await.unwrap();
        socket.connect("10.0.1.1:1").await.unwrap();
        socket.send(b"x").await.unwrap();
        std::future::pending().await
    }
}

#[seedbed::scenario(params(case = ""))]
fn leaving_something_open(sim: &mut Sim<Scribe>) -> Outcome {
    sim.set_longest_fault(millis(1));
    let ada = start(sim, [('!', Send(1, 'x')), ('?', Set(20, 's')), ('?', Set(30, 't'))]);
    let (bob, cyd) = (start(sim, []), start(sim, []));
    match sim.param::<String>("case")?.as_str() {
        "lossy link" => {
            sim.set_link(&[ada], &[bob], LinkQuality { loss: 0.05, ..LinkQuality::default() });
            sim.search_within(|sim| sim.command(ada, Handle('!')));
        }
        "many options" => {
            sim.limit_search(SearchLimits { attempts: 1, ..SearchLimits::default() });
            sim.choose("the port", 0..=u16::MAX);
            sim.search_within(|_| ());
        }
        "brief damage" => {
            sim.allow(Faults::DAMAGE);
            sim.command(ada, Handle('!'));
            sim.calm();
        }
        "misdelivered copy" => {
            sim.hold(packet!(Letter).to(bob));
            sim.forge(packet!(Letter).to(bob), Forgery::To(cyd));
            sim.command(ada, Handle('!'));
        }
        "closed port" => _ = sim.start_as::<Tokio<Prober>>("prober", ()),
        "closed port after a part" => sim.search_within(|sim| {
            sim.start_as::<Tokio<Prober>>("prober", ());
            sim.run_for(millis(1))
        })?,
        "backlog" => {
            sim.allow(Faults::RESTART);
            sim.declare(VirtualTime::ZERO + millis(10), Action::Pause { node: ada, duration: millis(50) });
            sim.command(ada, Handle('?'));
        }
        "hidden race" => {
            let rules = vec![rule('!', Send(4, 'q')), rule('!', Set(55, 'T')), rule('r', Set(20, 't'))];
            let dee = sim.start_as::<Tokio<AsyncScribe>>("dee", rules);
            start(sim, [('q', Send(3, 'r'))]);
            sim.command(dee, Handle('!'));
        }
        // Her timer is due by 100 ms, unless the letter comes between two milliseconds.
        "rounding" => {
            let dee = sim.start_as::<Tokio<AsyncScribe>>("dee", vec![rule('x', Set(40, 't'))]);
            let eve = start(sim, [('!', Send(dee.0 as u8, 'x'))]);
            sim.command(eve, Handle('!'));
            sim.run_for(millis(100) + micros(500))?;
            sim.command(dee, Handle('?'));
        }
        other => unreachable!("{other} is no case"),
    }
    sim.run_for(secs(1))
}

#[test]
fn what_a_search_cannot_vary_is_a_gap() {
    for (case, gap) in [
        ("lossy link", "a lossy link"),
        ("many options", "only the first 10000 options"),
        ("brief damage", "allows `damage`"),
        ("misdelivered copy", "that a gate copies"),
        ("closed port", "closed port"),
        ("closed port after a part", "closed port"),
        ("backlog", "two turns that a node takes in a row"),
        ("hidden race", "two timers"),
        ("rounding", "rounds a timer"),
    ] {
        let (_, summary) = outcomes(
            &mut runner(),
            Search::new(run("leaving_something_open", &[("case", case)])).without_other_times(),
        );
        assert!(summary.gaps.iter().any(|each| each.contains(gap)), "{case}: {summary}");
    }
}
