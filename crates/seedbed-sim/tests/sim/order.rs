//! The log is the only order: a wait ends at its event, and an action takes effect before the next line.

use crate::fixture::*;
use crate::story::*;
use seedbed_format::log::What;
use seedbed_format::{Choices, Strategy};
use seedbed_node::{millis, secs};
use seedbed_sim::{Action, Condition, Faults, NodeId, Outcome, Sim, delivered, event, packet, sent};
use std::collections::BTreeSet;
use std::time::Duration;

/// Stops in bob's turn, just after he has sent ada the first of three parts.
fn after_the_first_part(sim: &mut Sim<Puppet>) -> Outcome<(NodeId, NodeId)> {
    let (ada, bob) = steady_pair(sim);
    ask(sim, ada, bob);
    sim.wait(sent!(Answer)).within(secs(1))?;
    Ok((ada, bob))
}

#[test]
fn a_crash_falls_between_two_parts_of_a_reply() {
    let story = story(|sim| {
        let (_, bob) = after_the_first_part(sim)?;
        sim.restart(bob);
        sim.run_for(secs(1))
    });
    assert_eq!(story, "send 1 at 10, crash at 10, boot at 11, deliver 1 at 20");
}

#[test]
fn a_crash_of_another_node_leaves_the_turn_whole() {
    let story = story(|sim| {
        let (ada, _) = after_the_first_part(sim)?;
        sim.crash(ada);
        Ok(())
    });
    assert_eq!(story, "send 1 at 10, crash at 10, send 2 at 10, send 3 at 10");
}

#[test]
fn a_pause_keeps_the_rest_of_the_turn_for_the_resumption() {
    let story = story(|sim| {
        let (_, bob) = after_the_first_part(sim)?;
        sim.pause(bob);
        sim.run_for(millis(90))?;
        sim.resume(bob);
        sim.run_for(secs(1))
    });
    let before = "send 1 at 10, pause at 10, deliver 1 at 20";
    let after = "resume at 100, send 2 at 100, send 3 at 100, deliver 2 at 110, deliver 3 at 110";
    assert_eq!(story, format!("{before}, {after}"));
}

#[test]
fn a_gate_catches_the_rest_of_the_turn() {
    let story = story(|sim| {
        after_the_first_part(sim)?;
        sim.drop(packet!(Answer).first(1));
        Ok(())
    });
    assert_eq!(story, "send 1 at 10, send 2 at 10, lose 2 at 10, send 3 at 10");
}

#[test]
fn the_next_line_sees_the_world_as_it_was_at_the_event() {
    passes(|sim| {
        let ada = sim.start("ada", ());
        sim.command(ada, Command::Set(secs(1), vec![true, false]));
        sim.wait(event!(Event::Alarm(true))).within(secs(1))?;
        sim.check_eq("the alarm", sim.view().published(ada, "alarm"), Some(true))
    });
}

#[test]
fn what_a_crash_cuts_off_meets_no_wait() {
    passes(|sim| {
        let (ada, bob) = steady_pair(sim);
        ask(sim, ada, bob);
        sim.wait(delivered!(Answer { part: 3, .. })).within(secs(1))?;
        sim.restart(ada);
        sim.never("an event of the dead boot", event!(Event::Got(_))).during(secs(1))
    });
}

#[test]
fn a_crash_cannot_hide_a_panic() {
    let failure = fails(|sim| {
        let ada = sim.start("ada", ());
        sim.pause(ada);
        sim.command(ada, Command::Panic);
        sim.resume(ada);
        sim.crash(ada);
        Ok(())
    });
    assert_eq!(failure.check, "no-panic");
}

#[test]
fn a_wait_for_a_gate_uses_up_the_send_that_it_caught_and_no_later_one() {
    passes(|sim| {
        let (ada, bob) = pair(sim);
        let gate = sim.hold(packet!(Ask));
        (0..3).for_each(|_| ask(sim, ada, bob));
        sim.wait(gate.caught(2)).within(secs(0))?;
        sim.wait(sent!(Ask)).within(secs(0))?;
        sim.never("a fourth", sent!(Ask)).during(secs(1))
    });
    passes(|sim| {
        let (ada, bob) = pair(sim);
        let gate = sim.hold(packet!(Ask));
        ask(sim, ada, bob);
        ask(sim, bob, ada);
        sim.wait(gate.holds_from([ada, bob])).within(secs(0))?;
        sim.never("a third", sent!(Ask)).during(secs(1))
    });
}

#[test]
fn a_wait_for_a_watch_uses_up_the_event_that_met_it() {
    passes(|sim| {
        let ada = sim.start("ada", ());
        let added = sim.watch(event!(Event::Added { .. }));
        sim.command(ada, Command::Add([1, 2]));
        sim.wait(added.and(lowered())).within(secs(0))?;
        sim.never("a second answer", event!(Event::Added { .. })).during(secs(1))
    });
}

#[test]
fn a_wait_sees_what_happened_while_an_action_took_time() {
    passes(|sim| {
        let (ada, bob) = pair(sim);
        sim.command(ada, Command::Set(Duration::from_micros(300), vec![true]));
        // Enough entries follow for the log to want to forget that one.
        (0..5000).for_each(|_| sim.restart(bob));
        let alarm = sim.wait(event!(Event::Alarm(true))).within(secs(0))?;
        sim.check_eq(
            "when",
            [alarm.time.elapsed().as_micros(), sim.now().elapsed().as_micros()],
            [300, 5_000_000],
        )
    });
}

#[test]
fn a_wait_accepts_its_deadline_and_nothing_later() {
    fn raised_for_a_second_within(sim: &mut Sim<Puppet>, limit: Duration) -> Outcome {
        let ada = sim.start("ada", ());
        sim.command(ada, Command::Show(vec![true]));
        sim.wait(raised().lasting(secs(1))).within(limit).map(drop)
    }
    passes(|sim| raised_for_a_second_within(sim, secs(1)));
    let failure = fails(|sim| raised_for_a_second_within(sim, secs(1) - Duration::from_nanos(1)));
    assert_eq!(failure.cause, "the deadline passed");
}

#[test]
fn a_missed_deadline_names_the_command_before_it_or_the_event_that_came_too_early() {
    fn subject(script: Script) -> Option<What> {
        let (ending, log) = play_attempt(&attempt(1, Strategy::Guided, Choices::Strategy), script);
        let position = ending.conclusion.failure().unwrap().subject?;
        Some(log[position as usize].what.clone())
    }
    fn wait_in_vain(sim: &mut Sim<Puppet>, pause: Option<Duration>, wanted: u8) -> Outcome {
        let (ada, bob) = steady_pair(sim);
        ask(sim, ada, bob);
        pause.map_or(Ok(()), |pause| sim.run_for(pause))?;
        sim.wait(event!(Event::Got(byte) if *byte == wanted)).within(secs(1)).map(drop)
    }
    assert!(matches!(subject(|sim| wait_in_vain(sim, None, 4)), Some(What::Command(_))));
    assert_eq!(subject(|sim| wait_in_vain(sim, Some(secs(1)), 2)), Some(What::Event("Got(2)".into())));
    assert_eq!(subject(|sim| wait_in_vain(sim, Some(secs(1)), 4)), None);
}

#[test]
fn a_wait_that_came_too_late_says_so() {
    fn too_late(sim: &mut Sim<Puppet>, condition: impl Condition<Event>) -> Outcome {
        let (ada, bob) = steady_pair(sim);
        ask(sim, ada, bob);
        sim.run_for(secs(1))?;
        // The log forgets the answer while the wait goes on.
        (1..5000).for_each(|delay| sim.command(ada, Command::Set(Duration::from_micros(delay), vec![false])));
        sim.wait(condition).within(secs(1)).map(drop)
    }
    let late_for_an_event = fails(|sim| too_late(sim, event!(Event::Got(2)))).message;
    let late_for_a_datagram = fails(|sim| too_late(sim, delivered!(Ask))).message;
    for message in [late_for_an_event, late_for_a_datagram] {
        assert!(message.contains("before the wait began") && message.contains("`sim.watch"), "{message}");
    }
    let never_happened = fails(|sim| too_late(sim, event!(Event::Got(4)))).message;
    assert!(!never_happened.contains("watch"), "{never_happened}");
}

#[test]
fn a_resumed_node_has_caught_up_by_the_next_line() {
    passes(|sim| {
        let ada = sim.start("ada", ());
        sim.pause(ada);
        sim.command(ada, Command::Show(vec![true]));
        sim.run_for(secs(1))?;
        sim.resume(ada);
        sim.always("the alarm", raised()).during(secs(1))
    });
}

#[test]
fn no_node_boots_within_a_millisecond_of_its_crash() {
    let story = story(|sim| {
        let (ada, bob) = pair(sim);
        [ada, bob].into_iter().for_each(|node| sim.crash(node));
        [ada, bob].into_iter().for_each(|node| sim.restart(node));
        let restart = Action::Restart { node: ada, downtime: Some(secs(0)), wiped: false, moved: false };
        sim.declare(sim.now() + millis(4), restart);
        sim.run_for(secs(1))
    });
    assert_eq!(story, "crash at 0, crash at 0, boot at 1, boot at 1, crash at 5, boot at 6");
}

#[test]
fn only_the_scenario_ends_its_pause_even_of_a_node_that_is_down() {
    let script: Script = |sim| {
        sim.allow(Faults::RESTART | Faults::PAUSE);
        let (ada, _) = pair(sim);
        for _ in 0..20 {
            sim.run_for(secs(1))?;
            let was_up = sim.view().is_up(ada);
            sim.sometimes(seedbed_sim::Goal::declared(if was_up { "up" } else { "down" }), true);
            sim.pause(ada);
            let boots = sim.view().boots(ada);
            sim.run_for(secs(5))?;
            sim.check_eq("as it was", (sim.view().is_up(ada), sim.view().boots(ada)), (was_up, boots))?;
            sim.check_eq("paused", sim.view().is_paused(ada), was_up)?;
            sim.resume(ada);
            sim.check("running", sim.view().is_up(ada) && !sim.view().is_paused(ada))?;
        }
        Ok(())
    };
    let mut states = BTreeSet::new();
    for seed in 0..10 {
        let attempt = attempt(seed, Strategy::Dense, seedbed_format::Choices::Strategy);
        let (ending, _) = play_attempt(&attempt, script);
        assert_eq!(ending.conclusion, seedbed_format::Conclusion::Passed);
        states.extend(ending.coverage.sometimes.into_keys());
    }
    assert_eq!(Vec::from_iter(states), ["down", "up"]);
}

#[test]
fn every_move_gives_a_new_address_at_which_the_node_is_reached() {
    let log = log_of(1, Strategy::Guided, |sim| {
        let (ada, bob) = pair(sim);
        for _ in 0..249 {
            sim.relocate(bob);
            sim.restart(bob);
        }
        ask(sim, ada, bob);
        sim.wait(event!(Event::Got(3))).within(secs(1)).map(drop)
    });
    let address = |what: &What| if let What::Boot(address) = what { Some(*address) } else { None };
    assert_eq!(log.iter().filter_map(|entry| address(&entry.what)).collect::<BTreeSet<_>>().len(), 251);
}

#[test]
fn a_node_that_has_had_every_address_keeps_its_port() {
    fn script<const IS_SCRIPTED: bool>(sim: &mut Sim<Puppet>) -> Outcome {
        let (_, bob) = pair(sim);
        (0..249 + u32::from(IS_SCRIPTED)).for_each(|_| sim.relocate(bob));
        sim.restart(bob);
        let last = sim.view().address(bob);
        sim.allow(seedbed_sim::Faults::MOVE);
        sim.run_for(secs(1000))?;
        sim.check(
            "faults restart it where it is",
            sim.view().boots(bob) > 10 && sim.view().address(bob) == last,
        )
    }
    passes(script::<false>);
    let conclusion = play(script::<true>).conclusion;
    assert!(
        matches!(&conclusion, seedbed_format::Conclusion::Rejected(why) if why.contains("250 addresses")),
        "{conclusion:?}"
    );
}
