//! Faults leave alone what the scenario has ruled out, and a script that does not do what it says is no pass.

use crate::fixture::*;
use seedbed_format::log::{Loss, What};
use seedbed_format::schedule::{Action, Redeployment};
use seedbed_format::{Choices, Conclusion, Signal, Strategy};
use seedbed_node::{millis, secs};
use seedbed_sim::{
    Faults, Impairment, LinkQuality, NodeId, Outcome, Packets, PromptContext, Sim, event, packet,
};
use std::cell::Cell;

#[track_caller]
fn always_passes(script: Script) {
    for seed in 0..40 {
        let mut attempt = attempt(seed, Strategy::Guided, Choices::Strategy);
        attempt.log = None;
        assert_eq!(play_attempt(&attempt, script).0.conclusion, Conclusion::Passed, "seed {seed}");
    }
}

/// Has Ada send Bob a datagram of each of these lengths, 100 ms apart.
fn send_all(sim: &mut Sim<Puppet>, lengths: impl IntoIterator<Item = usize>) -> Outcome {
    lengths.into_iter().try_for_each(|length| {
        if sim.view().is_up(NodeId(0)) {
            sim.command(NodeId(0), Command::Send(sim.view().address(NodeId(1)), length));
        }
        sim.run_for(millis(100))
    })
}

#[test]
fn a_copy_does_not_stand_in_for_a_lost_original_on_a_link_that_keeps_order() {
    fn script<const FAULT: u64>(sim: &mut Sim<Puppet>) -> Outcome {
        pair(sim);
        sim.allow(Faults::DUPLICATE | <Faults as bitflags::Flags>::from_bits_retain(FAULT));
        send_all(sim, 1300..1500)
    }
    for (script, loss) in [
        (script::<{ Faults::PARTITION.bits() }> as Script, Loss::Partitioned),
        (script::<{ Faults::RESTART.bits() }>, Loss::Down),
        (script::<{ Faults::RESTART.union(Faults::PAUSE).bits() }>, Loss::Down),
        (script::<{ Faults::PARTITION.union(Faults::RESTART).bits() }>, Loss::Partitioned),
        (script::<{ Faults::DAMAGE.bits() }>, Loss::Damaged),
        (script::<{ Faults::MTU.bits() }>, Loss::TooLarge),
        (script::<{ Faults::NAT.bits() }>, Loss::Nat),
    ] {
        let (mut lost, mut copies) = (0, 0);
        for seed in 0..40 {
            let (_, log) = play_attempt(&attempt(seed, Strategy::Guided, Choices::Strategy), script);
            let (mut seen, mut forged) = (Vec::new(), Vec::new());
            for entry in log {
                match entry.what {
                    What::Duplicate(..) => copies += 1,
                    What::Forge(..) => forged.push(entry.id),
                    What::Drop(_, why) => lost += u32::from(why == loss),
                    What::Deliver(datagram)
                        if !forged.contains(&entry.id) && !seen.contains(&datagram.sent) =>
                    {
                        seen.push(datagram.sent);
                    }
                    _ => {}
                }
            }
            assert!(seen.is_sorted(), "{loss:?}, seed {seed}: {seen:?}");
        }
        assert!(lost > 0 && copies > 0, "{loss:?}");
    }
}

#[test]
fn a_declared_restart_takes_effect_although_a_strategy_has_its_node_down() {
    fn script<const IS_FOR_GOOD: bool>(sim: &mut Sim<Puppet>) -> Outcome {
        let (ada, bob) = pair(sim);
        sim.allow(Faults::RESTART);
        for node in [ada, bob] {
            let downtime = (!IS_FOR_GOOD).then_some(secs(20));
            sim.declare(sim.now() + secs(5), Action::Restart { node, downtime, wiped: false, moved: false });
        }
        sim.run_for(secs(15))?;
        sim.calm();
        sim.run_for(secs(5))?;
        sim.check("both are down", !sim.view().is_up(ada) && !sim.view().is_up(bob))?;
        sim.run_for(secs(10))?;
        sim.check("they are back unless they left", sim.view().is_up(ada) != IS_FOR_GOOD)
    }
    always_passes(script::<true>);
    always_passes(script::<false>);
}

#[test]
fn so_does_a_departure_during_a_strategys_swap_and_a_swap_during_its_restart() {
    /// Declares the action at the next instant in which a strategy has Bob down.
    fn while_bob_is_down(sim: &mut Sim<Puppet>, faults: Faults, action: Action) -> Outcome {
        sim.allow(faults);
        for _ in 0..20_000 {
            sim.run_for(millis(1))?;
            if !sim.view().is_up(NodeId(1)) {
                break;
            }
        }
        sim.calm();
        let is_down = !sim.view().is_up(NodeId(1));
        HITS.set(HITS.get() + u32::from(is_down));
        sim.declare(sim.now(), action);
        sim.run_for(secs(5))
    }
    thread_local!(static HITS: Cell<u32> = const { Cell::new(0) });
    always_passes(|sim| {
        let (_, node) = pair(sim);
        let departure = Action::Restart { node, downtime: None, wiped: false, moved: false };
        while_bob_is_down(sim, Faults::SWAP_ADDRESSES, departure)?;
        sim.check("bob has left", !sim.view().is_up(node))
    });
    assert!(HITS.replace(0) > 0);
    always_passes(|sim| {
        let (node, bob) = pair(sim);
        let (how, address) = (Redeployment::SwapAddresses(bob), sim.view().address(bob));
        while_bob_is_down(sim, Faults::RESTART, Action::Redeploy { node, downtime: millis(1), how })?;
        sim.check("ada has bob's address", sim.view().address(node) == address)
    });
    assert!(HITS.get() > 0);
}

#[test]
fn a_strategy_never_lifts_the_scenarios_mtu() {
    fn script<const IS_DECLARED: bool>(sim: &mut Sim<Puppet>) -> Outcome {
        let ((_, node), impairment) = (pair(sim), Impairment::Mtu(576));
        match IS_DECLARED {
            true => sim.declare(sim.now(), Action::Impair { node, impairment, duration: None }),
            false => sim.impair(node, impairment),
        }
        sim.never("an arrival", Packets::any().delivered()).over(..);
        sim.allow(Faults::MTU);
        send_all(sim, [1000; 200])?;
        sim.calm();
        send_all(sim, [1000; 50])
    }
    always_passes(script::<false>);
    always_passes(script::<true>);
}

#[test]
fn a_datagram_that_is_spared_an_mtu_or_a_nat_arrives() {
    always_passes(|sim| {
        pair(sim);
        sim.spare(packet!(Answer), Faults::MTU | Faults::NAT);
        sim.allow(Faults::MTU | Faults::NAT);
        let arrivals = sim.watch(Packets::any().delivered().times(200));
        send_all(sim, [3000; 200])?;
        sim.wait(arrivals).within(secs(1)).map(drop)
    });
}

#[test]
fn a_datagram_that_is_spared_delays_does_not_wait_behind_a_delayed_one() {
    always_passes(|sim| {
        let (ada, bob) = pair(sim);
        sim.spare(packet!(Ask), Faults::DELAY);
        sim.allow(Faults::DELAY);
        for _ in 0..50 {
            sim.command(ada, Command::Send(sim.view().address(bob), 1));
            ask(sim, ada, bob);
            sim.wait(packet!(Ask).delivered()).within(millis(61))?;
        }
        Ok(())
    });
}

#[test]
fn calm_ends_an_impairment_before_the_next_line() {
    let is_impaired = |what: &What| match what {
        What::Machine(change) => Some(matches!(change, seedbed_sim::MachineChange::Impaired(_))),
        _ => None,
    };
    let mut ended_at_calm = 0;
    for seed in 0..20 {
        let (_, log) = play_attempt(&attempt(seed, Strategy::Guided, Choices::Strategy), |sim| {
            pair(sim);
            sim.allow(Faults::SKEW);
            send_all(sim, [1; 100])?;
            sim.calm();
            sim.check("calm", true)?;
            sim.run_for(millis(1))
        });
        let calm = log.iter().position(|entry| matches!(entry.what, What::CheckHeld(_))).unwrap();
        assert!(log[calm..].iter().all(|entry| is_impaired(&entry.what).is_none()), "seed {seed}");
        ended_at_calm += u32::from(is_impaired(&log[calm - 1].what) == Some(false));
    }
    assert!(ended_at_calm > 0);
}

#[test]
fn a_misdelivered_copy_takes_the_least_latency_of_its_own_link() {
    always_passes(|sim| {
        let ((ada, _), cyd) = (pair(sim), sim.start("cyd", ()));
        sim.set_link(&[ada], &[cyd], LinkQuality { latency: secs(50)..secs(60), loss: 0.0 });
        sim.never("an arrival", Packets::any().from(ada).to(cyd).delivered()).over(..);
        sim.allow(Faults::MISDELIVER);
        sim.command(ada, Command::Send(sim.view().address(cyd), 1));
        send_all(sim, [1; 50])
    });
}

#[test]
fn timers_that_fall_due_while_a_pause_splits_their_turn_fire_in_order() {
    always_passes(|sim| {
        let (ada, _) = pair(sim);
        sim.command(ada, Command::Set(millis(900), vec![true]));
        // The timeout of this question is set in the rest of the turn, and is due before that alarm.
        sim.command_within(ada, Command::Ask(sim.view().address(NodeId(9))), millis(1)..millis(2));
        sim.wait(packet!(Ask).sent()).within(secs(1))?;
        sim.pause(ada);
        sim.run_for(secs(2))?;
        sim.resume(ada);
        let first = sim.wait(event!(Event::TimedOut | Event::Alarm(_))).within(secs(1))?;
        sim.check_eq("the first timer", first.event, Event::TimedOut)
    });
}

#[test]
fn a_replay_makes_every_call_of_a_closure_that_skips_prompts() {
    let script: Script = |sim| {
        pair(sim);
        let calls = Cell::new(0u8);
        sim.prompt_with(move |_: PromptContext<'_>| {
            calls.set(calls.get().wrapping_add(1));
            (!calls.get().is_multiple_of(3)).then_some(Command::Add([0, calls.get()]))
        });
        sim.run_for(secs(10))
    };
    let (run, log) = play_attempt(&attempt(1, Strategy::Guided, Choices::Strategy), script);
    assert!(log.iter().filter(|entry| matches!(entry.what, What::Command(_))).count() > 3);
    let (replay, _) =
        play_attempt(&attempt(1, Strategy::Guided, Choices::Recorded(run.schedule.unwrap())), script);
    assert_eq!((replay.log_hash, replay.unmatched), (run.log_hash, 0));
}

#[test]
fn a_replay_makes_the_call_of_a_closure_that_panicked() {
    let script: Script = |sim| {
        pair(sim);
        sim.prompt_with(|_: PromptContext<'_>| -> Command { panic!("no command") });
        sim.run_for(secs(10))
    };
    let (run, _) = play_attempt(&attempt(1, Strategy::Guided, Choices::Strategy), script);
    assert!(run.conclusion.failure().is_some_and(|it| it.message.contains("no command")));
    let (replay, _) =
        play_attempt(&attempt(1, Strategy::Guided, Choices::Recorded(run.schedule.unwrap())), script);
    assert_eq!((replay.conclusion, replay.log_hash), (run.conclusion, run.log_hash));
}

#[test]
fn a_watch_that_never_held_and_that_nothing_waited_for_fails_the_run() {
    let failure = fails(|sim| {
        pair(sim);
        let _forgotten = sim.watch(event!(Event::Synced));
        Ok(())
    });
    assert_eq!(failure.cause, "a watch was never waited for");
    let failure = fails(|sim| {
        pair(sim);
        let forgotten = sim.watch(event!(Event::Synced));
        let _both = [forgotten.clone(), forgotten];
        Ok(())
    });
    assert_eq!(failure.cause, "a watch was never waited for");
    passes(|sim| {
        pair(sim);
        let (_met, asked) = (sim.watch(lowered()), sim.watch(event!(Event::Synced)));
        let _optional = sim.watch(event!(Event::Synced)).optional();
        let _kept = asked.clone();
        sim.wait(asked).at_most(secs(1)).map(drop)
    });
}

#[test]
fn a_command_to_a_node_that_the_script_took_down_fails_the_run() {
    let failure = fails(|sim| {
        let (ada, _) = pair(sim);
        sim.crash(ada);
        sim.command(ada, Command::Panic);
        Ok(())
    });
    assert_eq!(failure.cause, "a command went to a node that the scenario had taken down");
    let failure = fails(|sim| {
        let (ada, _) = pair(sim);
        sim.command_within(ada, Command::Panic, secs(1)..secs(2));
        sim.crash(ada);
        Ok(())
    });
    assert_eq!(failure.cause, "a command in a span was never given");
}

#[test]
fn a_command_or_a_signal_that_the_script_keeps_from_its_node_fails_the_run() {
    fn left_paused<const IS_SIGNAL: bool>(sim: &mut Sim<Puppet>) -> Outcome {
        let (ada, _) = pair(sim);
        sim.pause(ada);
        if IS_SIGNAL {
            sim.signal(ada, Signal::Terminate)
        } else {
            sim.command(ada, Command::Panic)
        }
        sim.run_for(secs(1))
    }
    for script in [left_paused::<false> as Script, left_paused::<true>] {
        assert_eq!(fails(script).cause, "a command or a signal waited for a node that never resumed");
    }
    let failure = fails(|sim| {
        let (node, _) = pair(sim);
        sim.declare(sim.now(), Action::Restart { node, downtime: None, wiped: false, moved: false });
        sim.command_within(node, Command::Panic, secs(1)..secs(2));
        Ok(())
    });
    assert_eq!(failure.cause, "a command in a span was never given");
    let failure = fails(|sim| {
        let (node, _) = pair(sim);
        sim.declare(sim.now(), Action::Restart { node, downtime: None, wiped: false, moved: false });
        sim.run_for(secs(1))?;
        sim.command(node, Command::Panic);
        Ok(())
    });
    assert_eq!(failure.cause, "a command went to a node that the scenario had taken down");
}

#[test]
fn a_command_that_a_fault_or_an_exit_keeps_from_its_node_until_the_end_is_logged() {
    let (ending, log) = play_attempt(&attempt(1, Strategy::Guided, Choices::Strategy), |sim| {
        let (ada, bob) = pair(sim);
        sim.declare(sim.now(), Action::Pause { node: ada, duration: secs(9) });
        sim.signal(bob, Signal::Terminate);
        sim.run_for(secs(1))?;
        sim.command(ada, Command::Add([1, 2]));
        sim.command_within(bob, Command::Panic, secs(0)..secs(1));
        Ok(())
    });
    let lost = log.iter().filter(|entry| entry.what == What::CommandLost).flat_map(|entry| entry.node);
    assert_eq!((ending.conclusion, Vec::from_iter(lost)), (Conclusion::Passed, vec![NodeId(1)]));
}

#[test]
fn a_command_that_is_lost_to_a_fault_is_logged() {
    let (ending, log) = play_attempt(&attempt(1, Strategy::Guided, Choices::Strategy), |sim| {
        let (node, _) = pair(sim);
        sim.declare(sim.now() + millis(1), Action::Pause { node, duration: secs(9) });
        sim.declare(
            sim.now() + secs(2),
            Action::Restart { node, downtime: Some(secs(9)), wiped: false, moved: false },
        );
        for _ in 0..2 {
            sim.run_for(millis(1500))?;
            sim.command(node, Command::Panic);
        }
        Ok(())
    });
    let lost = log.iter().filter(|entry| entry.what == What::CommandLost).map(|entry| entry.time.elapsed());
    assert_eq!((ending.conclusion, Vec::from_iter(lost)), (Conclusion::Passed, vec![secs(2), secs(3)]));
}

#[test]
fn spare_refuses_what_it_cannot_do() {
    let scripts: [Script; 2] = [
        |sim| {
            sim.spare(packet!(Ask).first(1), Faults::DROP);
            Ok(())
        },
        |sim| {
            sim.spare(packet!(Ask), Faults::FAILED_SEND);
            Ok(())
        },
    ];
    assert_eq!(scripts.map(|script| fails(script).check), ["scenario-completes"; 2]);
}

#[test]
fn a_choice_can_have_more_options_than_can_be_counted() {
    passes(|sim| {
        let nonce = sim.choose("the nonce", 0..=u64::MAX);
        sim.check("it is drawn", nonce > 0)
    });
}

#[test]
fn a_sometimes_that_is_only_expected_checks_nothing() {
    let scenario = seedbed_sim::Scenario {
        name: "test",
        parameters: Vec::new,
        faults: Faults::empty(),
        body: |stage| stage.play_expecting(&["elsewhere"], |_: &mut Sim<Puppet>| Ok(())),
    };
    let attempt = attempt(1, Strategy::Guided, Choices::Strategy);
    let ending = seedbed_sim::execute(&scenario, &attempt, Box::new(seedbed_sim::Unsealed(drop)));
    assert_eq!(ending.conclusion.failure().unwrap().cause, "the run checked nothing");
}

#[test]
fn the_hash_tells_partitions_apart() {
    fn cut<const OTHER: u32, const IS_ONE_WAY: bool>(sim: &mut Sim<Puppet>) -> Outcome {
        let ((ada, _), _) = (pair(sim), sim.start("cyd", ()));
        let partition = if IS_ONE_WAY { Sim::partition_one_way } else { Sim::partition };
        partition(sim, &[ada], &[NodeId(OTHER)]);
        Ok(())
    }
    let hash =
        |script: Script| play_attempt(&attempt(0, Strategy::Guided, Choices::Strategy), script).0.log_hash;
    assert_ne!(hash(cut::<1, false>), hash(cut::<2, false>));
    assert_ne!(hash(cut::<1, false>), hash(cut::<1, true>));
}
