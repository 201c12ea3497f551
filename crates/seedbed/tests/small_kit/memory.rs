//! `settles` tells memory that is bounded from memory that leaks.

use crate::gossip::{self, Config, Gossip};
use crate::{attempt, run, runner};
use seedbed::discovery::small::{Answer, Lookup, Network, Promises};
use seedbed::prelude::*;
use seedbed_format::{Conclusion, Run};
use std::collections::VecDeque;
use std::net::SocketAddr;

/// The tokens of its own timers, which no ticket has.
const SECOND: u64 = 1 << 32;
const SLOW_LOOKUP: u64 = SECOND + 1;
const RESULT: usize = 16 << 10;

/// The gossip node, with some habit of using memory.
struct Hoarder {
    gossip: Gossip,
    habit: String,
    slow_lookups: VecDeque<Lookup>,
    buffers: Vec<Vec<u8>>,
    history: Vec<u8>,
}

impl Node for Hoarder {
    type Config = (Config, String);
    type Command = Lookup;
    type Event = Answer;

    fn boot((config, habit): &Self::Config, cx: &mut Context<Answer>) -> Self {
        if habit == "bursts" || habit == "idles-into-one-vector" {
            cx.set_timer(secs(1), SECOND);
        }
        let (slow_lookups, buffers, history) = Default::default();
        Hoarder { gossip: Gossip::boot(config, cx), habit: habit.clone(), slow_lookups, buffers, history }
    }

    fn on_command(&mut self, cx: &mut Context<Answer>, lookup: Lookup) {
        match self.habit.as_str() {
            // Its lookups end a little later in each cycle of its buffers.
            "bursts" => {
                cx.set_timer(millis(28_500), SLOW_LOOKUP);
                return self.slow_lookups.push_back(lookup);
            }
            "caches" if self.buffers.len() < 80 => self.buffers.push(vec![1; RESULT]),
            "leaks-into-one-vector" => self.history.extend(vec![1; RESULT]),
            _ => {}
        }
        self.gossip.on_command(cx, lookup);
    }

    fn on_datagram(&mut self, cx: &mut Context<Answer>, from: SocketAddr, payload: &[u8]) {
        self.gossip.on_datagram(cx, from, payload);
    }

    fn on_timer(&mut self, cx: &mut Context<Answer>, token: u64) {
        match token {
            SECOND if self.habit == "idles-into-one-vector" => {
                self.history.extend(vec![1; 20_000]);
                cx.set_timer(millis(600), SECOND);
            }
            SECOND => {
                self.buffers.push(vec![1; 256 << 10]);
                if self.buffers.len() == 30 {
                    self.buffers.clear();
                }
                cx.set_timer(secs(1), SECOND);
            }
            SLOW_LOOKUP => self.gossip.on_command(cx, self.slow_lookups.pop_front().unwrap()),
            _ => self.gossip.on_timer(cx, token),
        }
    }
}

#[seedbed::scenario(params(habit = "none", ..Network::parameters()))]
fn hoarders(sim: &mut Sim<Hoarder>) -> Outcome {
    let habit = sim.param::<String>("habit")?;
    let promises = Promises { lookup_deadline: secs(30), ..gossip::promises(true) };
    Network::read(sim)?.run(sim, promises, |start| {
        (Config { start, lists: true, fanout: 2, defect: "none".into() }, habit.clone())
    })
}

fn conclusions(habit: &str) -> Vec<Conclusion> {
    let (mut runner, parameters) = (runner(), [("habit", habit), ("shape", "gentle,long")]);
    let runs = (0..4).map(|seed| Run { scenario: "hoarders".into(), ..run(seed, &parameters) });
    runs.map(|run| attempt(&mut runner, run).conclusion).collect()
}

#[test]
fn buffers_may_come_and_go_while_slow_lookups_are_repeated() {
    assert_eq!(conclusions("bursts"), vec![Conclusion::Passed; 4]);
}

#[test]
fn a_bounded_cache_may_take_minutes_to_fill() {
    assert_eq!(conclusions("caches"), vec![Conclusion::Passed; 4]);
}

#[test]
fn an_idle_leak_is_found_although_its_vector_only_doubles() {
    // No node restarts, so each vector is old enough to double only once in each half of the spell.
    let calm = [("shape", "gentle,long"), ("churn", "0"), ("rolling", "0"), ("faults", "none")];
    let parameters = [&calm[..], &[("habit", "idles-into-one-vector")]].concat();
    let ending = attempt(&mut runner(), Run { scenario: "hoarders".into(), ..run(0, &parameters) });
    assert_eq!(ending.conclusion.failure().map(|it| &*it.cause), Some("a node's memory keeps growing"));
}

#[test]
fn a_leak_is_found_although_its_vector_only_doubles() {
    for conclusion in conclusions("leaks-into-one-vector") {
        assert_eq!(conclusion.failure().map(|it| &*it.cause), Some("a node's memory keeps growing"));
    }
}
