//! What a search does not order, it tries at other times.

use std::net::SocketAddr;
use std::time::Duration;

use seedbed::prelude::*;
use seedbed::{Links, TimerId};
use seedbed_format::{Run, RunOutcome};
use seedbed_runner::{Options, Search};

use crate::node::Act::*;
use crate::node::Command::Handle;
use crate::node::{Letter, NOTE, Scribe, history, note, rule};
use crate::{outcomes, run, runner, runner_with, set};

/// Bob's `t` moves with a letter, and races with his `T` and `U` further from the part than the search follows.
#[seedbed::scenario(params(case = "", wrong = ""))]
fn far_from_the_part(sim: &mut Sim<Scribe>) -> Outcome {
    let (case, wrong): (String, String) = (sim.param("case")?, sim.param("wrong")?);
    let mut rules = vec![rule('!', Set(16030, 'T')), rule('!', Set(16031, 'U'))];
    match case.as_str() {
        "long timer" => rules.push(rule('a', Set(16000, 't'))),
        "long chain" => {
            rules.extend(('a'..'p').zip('b'..).map(|(input, next)| rule(input, Set(1000, next))));
            rules.push(rule('p', Set(1000, 't')));
        }
        _ => rules.extend([rule('a', Set(1000, 't')), rule('t', Set(1000, 't'))]),
    }
    // With these many varied letters, no tick is followed.
    let letters = if case == "ticks" { "avwxyz" } else { "a" };
    let ada = sim.start("ada", letters.chars().map(|letter| rule('!', Send(1, letter))).collect());
    let bob = sim.start("bob", rules);
    sim.search_within(|sim| [ada, bob].into_iter().for_each(|node| sim.command(node, Handle('!'))));
    sim.run_for(millis(16500))?;
    let history = history(sim, bob)?;
    let order = &history[history.len() - 3..];
    note(sim, order);
    sim.check("the order is harmless", order != wrong)
}

#[test]
fn what_moves_long_after_a_part_is_tried_even_in_a_narrow_window() {
    for (case, seed) in
        ["long timer", "long chain", "ticks"].into_iter().flat_map(|case| [(case, 0), (case, 1)])
    {
        let run = Run { seed, ..run("far_from_the_part", &[("case", case)]) };
        let (found, summary) = outcomes(&mut runner(), Search::new(run));
        assert_eq!((found, summary.is_complete()), (set(&["tTU", "TtU", "TUt"]), true), "{case}: {summary}");
    }
}

#[test]
fn a_failure_at_other_times_gives_the_same_file_on_any_number_of_cores() {
    let run = run("far_from_the_part", &[("case", "long timer"), ("wrong", "TtU")]);
    let [one, several] = [1, 3].map(|cores: usize| {
        runner_with(Options {
            cores: seedbed_runner::Cores::new(cores.try_into().unwrap()),
            ..Options::default()
        })
        .run(&run)
        .unwrap()
    });
    assert_eq!((one.verdict.outcome, &one.file), (RunOutcome::Fail, &several.file));
}

/// Keeps its deadlines behind one timer. The first to pass cancels the others.
#[derive(Default)]
struct Multiplexer {
    /// The timer, and when it is due.
    timer: Option<(TimerId, VirtualTime)>,
}

impl Multiplexer {
    fn add_deadline(&mut self, cx: &mut Context<u64>, milliseconds: u64) {
        let due = cx.now() + millis(milliseconds);
        if self.timer.is_none_or(|(_, set)| due < set) {
            self.timer.into_iter().for_each(|(timer, _)| cx.cancel_timer(timer));
            self.timer = Some((cx.set_timer(millis(milliseconds), milliseconds), due));
        }
    }
}

impl Node for Multiplexer {
    type Config = ();
    type Command = Option<SocketAddr>;
    type Event = u64;

    fn boot((): &(), _: &mut Context<u64>) -> Self {
        Self::default()
    }

    fn on_datagram(&mut self, cx: &mut Context<u64>, _: SocketAddr, _: &[u8]) {
        self.add_deadline(cx, 25);
    }

    fn on_command(&mut self, cx: &mut Context<u64>, peer: Option<SocketAddr>) {
        match peer {
            Some(peer) => cx.send(peer, b"x", Letter),
            None => self.add_deadline(cx, 10),
        }
    }

    fn on_timer(&mut self, cx: &mut Context<u64>, length: u64) {
        cx.emit(&length);
    }
}

/// Bob's deadline of 10 ms comes first only if the letter takes over 17 ms. Otherwise he never shows it.
#[seedbed::scenario(params(options = 1))]
fn hidden_deadline(sim: &mut Sim<Multiplexer>) -> Outcome {
    let options: u32 = sim.param("options")?;
    let option = [sim.choose("one option", 0..options), sim.choose("another", 0..options)];
    sim.set_links(Links { latency: millis(10)..millis(30), ..Links::default() });
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.command(ada, Some(sim.view().address(bob)));
    sim.run_for(millis(32))?;
    sim.command(bob, None);
    let length = sim.wait(event!(10 | 25)).within(secs(1))?.event;
    sim.reached(&format!("{NOTE}{length}"));
    if options > 1 {
        sim.reached(&format!("{NOTE}{option:?}"));
    }
    Ok(())
}

#[test]
fn each_of_over_a_thousand_orders_is_tried_at_other_times() {
    let (found, summary) = outcomes(&mut runner(), Search::new(run("hidden_deadline", &[("options", "33")])));
    assert_eq!((found.len(), summary.is_complete()), (2 * 33 * 33, true), "{summary}");
    let sampling = summary.sampling.unwrap();
    assert!(sampling.orders >= 33 * 33 && sampling.retimed_orders == sampling.orders, "{summary}");
}

#[test]
fn a_search_says_what_it_tried_of_the_times() {
    let (_, summary) =
        outcomes(&mut runner(), Search::new(run("far_from_the_part", &[("case", "long timer")])));
    let text = summary.to_string();
    assert!(text.contains("Times were only sampled: it tried 1 of its 1 order again; "), "{text}");
}

/// Answers a letter, and complains if the answer to its own took over 60 ms. It reports each delay.
struct Pinger;

impl Node for Pinger {
    type Config = ();
    type Command = SocketAddr;
    type Event = Duration;

    fn boot((): &(), _: &mut Context<Duration>) -> Self {
        Self
    }

    fn on_command(&mut self, cx: &mut Context<Duration>, peer: SocketAddr) {
        cx.send(peer, b"?", Letter);
    }

    fn on_datagram(&mut self, cx: &mut Context<Duration>, from: SocketAddr, payload: &[u8]) {
        if payload == b"?" {
            cx.emit(&cx.now().elapsed());
            cx.send(from, b"!", Letter);
        } else if payload == b"!" && cx.now().elapsed() > millis(60) {
            cx.send(from, b"slow", Letter);
        }
    }
}

/// The complaint can be dropped only in an attempt that is slow enough to have it.
#[seedbed::scenario(faults = [drop])]
fn slow_round_trip(sim: &mut Sim<Pinger>) -> Outcome {
    sim.set_links(Links { latency: millis(10)..millis(50), ..Links::default() });
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.command(ada, sim.view().address(bob));
    sim.run_for(secs(1))
}

#[test]
fn an_order_that_only_other_times_show_is_searched_on_from_at_those_times() {
    let (_, summary) = outcomes(&mut runner(), Search::new(run("slow_round_trip", &[])));
    assert!(summary.is_complete(), "{summary}");
}

#[seedbed::scenario]
fn one_latency(sim: &mut Sim<Pinger>) -> Outcome {
    sim.set_links(Links { latency: millis(10)..millis(50), ..Links::default() });
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.command(ada, sim.view().address(bob));
    let latency = sim.wait(event!(_)).within(secs(1))?.event;
    sim.reached(&format!("{NOTE}{}", latency.as_nanos()));
    Ok(())
}

#[test]
fn the_latest_draw_stays_below_the_end_of_a_links_latencies() {
    let (found, _) = outcomes(&mut runner(), Search::new(run("one_latency", &[])));
    assert_eq!(found.last().unwrap(), "49999999");
}

#[test]
fn a_deadline_that_a_node_keeps_to_itself_is_brought_to_light() {
    let (found, summary) = outcomes(&mut runner(), Search::new(run("hidden_deadline", &[])));
    assert_eq!((found, summary.is_complete()), (set(&["10", "25"]), true), "{summary}");
}
