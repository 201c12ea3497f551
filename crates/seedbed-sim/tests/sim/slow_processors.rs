//! A plain node whose datagrams take time.

use std::time::Duration;

use seedbed_format::log::{Entry, Loss, What};
use seedbed_format::schedule::MachineChange;
use seedbed_format::{Choices, Conclusion, Signal, Strategy};
use seedbed_node::{millis, secs};
use seedbed_sim::{Faults, Impairment, Links, NodeId, Outcome, Sim, Slowness, event};

use crate::fixture::*;

#[test]
fn its_inputs_wait_their_turn_and_its_socket_overflows() {
    let script: Script = |sim| {
        sim.set_links(Links { latency: millis(10)..millis(10), ..Links::default() });
        let (ada, bob) = pair(sim);
        sim.impair(bob, Impairment::SlowProcessor(Slowness::per_input(millis(20))));
        sim.command(bob, Command::Set(millis(15), vec![true]));
        (0..300).for_each(|_| sim.command(ada, Command::Send(sim.view().address(bob), 1)));
        sim.run_for(secs(10))
    };
    let (_, log) = play_attempt(&attempt(1, Strategy::Guided, Choices::Strategy), script);
    let times = |is_it: fn(&What) -> bool| {
        Vec::from_iter(
            log.iter().filter(|entry| is_it(&entry.what)).map(|entry| entry.time.elapsed().as_millis()),
        )
    };
    // One is being handled, and a socket holds 256 short ones.
    assert_eq!(
        times(|what| matches!(what, What::Deliver(_))),
        Vec::from_iter((0..257).map(|place| 10 + 20 * place))
    );
    assert_eq!(times(|what| matches!(what, What::Drop(_, Loss::Overflow))), [10; 43]);
    // As under the real driver, a timer waits only for the datagram in hand.
    assert_eq!(times(|what| matches!(what, What::Timer(..))), [10 + 20]);
}

const COST: Duration = millis(20);
const BOB: NodeId = NodeId(1);

/// Sends Bob more than he can handle for five seconds, and calls `meanwhile` twenty times.
fn overload(sim: &mut Sim<Puppet>, mut meanwhile: impl FnMut(&mut Sim<Puppet>, u64)) -> Outcome {
    let (ada, bob) = pair(sim);
    sim.impair(bob, Impairment::SlowProcessor(Slowness::per_input(COST)));
    for round in 0..20 {
        (0..20).for_each(|_| sim.command(ada, Command::Send(sim.view().address(bob), 1)));
        sim.run_for(millis(125))?;
        meanwhile(sim, round);
        sim.run_for(millis(125))?;
    }
    Ok(())
}

/// The log of a run that passes, in which Bob has been running for the whole cost of each datagram before he takes the next.
#[track_caller]
fn log_of_overload(seed: u64, script: Script) -> Vec<Entry> {
    let (ending, mut log) = play_attempt(&attempt(seed, Strategy::Guided, Choices::Strategy), script);
    assert_eq!(ending.conclusion, Conclusion::Passed, "seed {seed}");
    log.retain(|entry| entry.node == Some(BOB));
    let (mut owed, mut held_by) = (Duration::ZERO, None::<&Entry>);
    for entry in &log {
        match entry.what {
            What::Pause | What::Busy(..) => assert!(held_by.replace(entry).is_none(), "{seed}: {entry:?}"),
            What::Resume => {
                if let Entry { what: What::Busy(..), time, .. } = held_by.take().unwrap() {
                    owed -= entry.time - *time;
                }
            }
            What::Crash => (owed, held_by) = (Duration::ZERO, None),
            What::Deliver(_) | What::Command(_) => {
                assert!(owed.is_zero() && held_by.is_none(), "{seed}: {entry:?}");
                owed = if entry.what.datagram().is_some() { COST } else { Duration::ZERO };
            }
            _ => {}
        }
    }
    log
}

fn count(log: &[Entry], is_it: fn(&What) -> bool) -> usize {
    log.iter().filter(|entry| is_it(&entry.what)).count()
}

fn is_suspension(what: &What) -> bool {
    *what == What::Machine(MachineChange::Suspended)
}

#[test]
fn every_scripted_pause_and_sleep_holds_it_and_its_work() {
    for seed in 0..20 {
        let log = log_of_overload(seed, |sim| {
            overload(sim, |sim, round| match (round % 4, sim.seed() >> (round / 4) & 1) {
                (0, _) => sim.suspend(BOB),
                (1, 0) => sim.roam(BOB),
                (2, 0) => sim.pause(BOB),
                _ => sim.resume(BOB),
            })
        });
        assert_eq!(count(&log, is_suspension), 5);
        assert!(count(&log, |what| matches!(what, What::Drop(_, Loss::Asleep))) >= 100);
    }
}

#[test]
fn drawn_faults_strike_it_and_a_command_in_a_span_comes_once() {
    let logs = Vec::from_iter((0..40).map(|seed| {
        log_of_overload(seed, |sim| {
            overload(sim, |sim, round| {
                if round == 1 {
                    let others = [Faults::empty(), Faults::ROAM, Faults::RESTART][sim.seed() as usize % 3];
                    sim.allow(Faults::PAUSE | Faults::SUSPEND | others);
                    sim.command_within(BOB, Command::Show(vec![true]), secs(0)..secs(1));
                }
            })
        })
    }));
    for log in &logs {
        assert_eq!(count(log, |what| matches!(what, What::Command(_))), 1);
    }
    // The work that such a fault cuts short goes on after it.
    let is_rest = |what: &What| matches!(what, What::Busy(time, _) if *time < COST);
    let struck = |log: &&Vec<Entry>| count(log, is_rest) > 0 && count(log, is_suspension) > 0;
    assert!(logs.iter().filter(struck).count() >= 5);
}

#[test]
fn a_command_in_a_span_takes_its_place_in_the_queue() {
    for seed in 0..8 {
        let log = log_of_overload(seed, |sim| {
            overload(sim, |sim, round| match round {
                1 => {
                    sim.command(BOB, Command::Show(vec![false]));
                    sim.command_within(BOB, Command::Show(vec![true]), secs(0)..millis(200));
                    if sim.seed() % 2 == 0 {
                        sim.pause(BOB);
                    }
                }
                2 => sim.resume(BOB),
                _ => {}
            })
        });
        let given = log.iter().filter(|entry| entry.time.elapsed() < secs(3));
        let given = Vec::from_iter(given.map(|it| &it.what).filter(|it| matches!(it, What::Command(_))));
        assert_eq!(given, [&What::Command("Show([false])".into()), &What::Command("Show([true])".into())]);
    }
}

#[test]
fn it_is_not_paused_and_a_signal_does_not_wait() {
    passes(|sim| {
        let (ada, bob) = pair(sim);
        sim.impair(bob, Impairment::SlowProcessor(Slowness::per_input(secs(5))));
        sim.command(ada, Command::Send(sim.view().address(bob), 1));
        sim.wait(event!(Event::Got(1))).within(secs(1))?;
        sim.run_for(secs(1))?;
        sim.check("it is not paused", !sim.view().is_paused(bob))?;
        sim.signal(bob, Signal::Terminate);
        sim.check("it has ended", !sim.view().is_up(bob))
    });
}

#[test]
fn timers_that_fell_due_before_a_sleep_keep_their_order() {
    let script: Script = |sim| {
        sim.set_links(Links { latency: millis(10)..millis(10), ..Links::default() });
        let (ada, bob) = pair(sim);
        sim.impair(bob, Impairment::SlowProcessor(Slowness::per_input(COST)));
        (11..19).chain([27, 28]).for_each(|delay| sim.command(bob, Command::Set(millis(delay), vec![])));
        sim.command(ada, Command::Send(sim.view().address(bob), 1));
        sim.run_for(millis(25))?;
        sim.suspend(bob);
        sim.run_for(secs(1))?;
        sim.resume(bob);
        sim.run_for(secs(1))
    };
    let (_, log) = play_attempt(&attempt(1, Strategy::Guided, Choices::Strategy), script);
    let token = |entry: Entry| if let What::Timer(token, ..) = entry.what { Some(token) } else { None };
    assert_eq!(Vec::from_iter(log.into_iter().filter_map(token)), Vec::from_iter(0..10));
}
