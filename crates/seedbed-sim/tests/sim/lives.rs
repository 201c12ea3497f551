//! Crashes, disks, pauses, partitions and misbehaving nodes.

use crate::fixture::*;
use seedbed_format::log::What;
use seedbed_format::{Choices, Conclusion, Strategy};
use seedbed_node::{millis, secs};
use seedbed_sim::{Action, NodeId, Outcome, Sim, delivered, event, sent};
use std::time::Duration;

#[test]
fn a_crash_keeps_what_a_finished_sync_covered_and_ends_the_other_syncs() {
    passes(|sim| {
        let ada = sim.start("ada", ());
        sim.command(ada, Command::Store(1, true));
        sim.command(ada, Command::Store(2, false));
        sim.wait(event!(Event::Synced)).within(secs(1))?;
        sim.command(ada, Command::Store(3, true));
        sim.restart(ada);
        sim.wait(event!(Event::Booted { stored: Some(1..=3), .. })).within(secs(0))?;
        sim.never("the old boot's sync finishes", event!(Event::Synced)).during(secs(1))?;
        sim.wipe(ada);
        sim.restart(ada);
        sim.wait(event!(Event::Booted { stored: None, .. })).within(secs(0)).map(drop)
    });
}

#[test]
fn a_crash_takes_timers_and_leaves_datagrams_in_flight() {
    passes(|sim| {
        let (ada, bob) = pair(sim);
        let first = sim.wait(event!(Event::Booted { .. }).on(ada)).within(secs(0))?;
        ask(sim, ada, bob);
        sim.restart(ada);
        let second = sim.wait(event!(Event::Booted { .. }).on(ada)).within(secs(0))?;
        sim.check("each boot has its own entropy", first.event != second.event)?;
        sim.never("timeout", event!(Event::TimedOut)).witnessed_by(event!(Event::Got(3))).during(secs(2))
    });
}

#[test]
fn a_datagram_reaches_a_node_that_started_while_it_was_in_flight() {
    passes(|sim| {
        let ada = sim.start("ada", ());
        sim.command(ada, Command::Ask(([10, 0, 1, 1], 9000).into()));
        sim.start("bob", ());
        sim.wait(event!(Event::Got(3))).within(secs(1)).map(drop)
    });
}

#[test]
fn a_moved_node_misses_what_was_sent_to_its_old_address() {
    passes(|sim| {
        let (ada, bob) = pair(sim);
        ask(sim, ada, bob);
        sim.relocate(bob);
        sim.restart(bob);
        sim.never("delivery", delivered!(Ask)).during(secs(1))?;
        ask(sim, ada, bob);
        sim.wait(event!(Event::Got(3))).within(secs(1)).map(drop)
    });
}

#[test]
fn a_paused_node_gets_its_inputs_in_order_when_it_resumes() {
    passes(|sim| {
        let (ada, bob) = pair(sim);
        ask(sim, ada, bob);
        sim.pause(ada);
        sim.run_for(secs(2))?;
        sim.resume(ada);
        let got = sim.wait(event!(Event::Got(3))).within(secs(0))?;
        let timed_out = sim.wait(event!(Event::TimedOut)).within(secs(0))?;
        sim.check_eq(
            "both come at the resumption",
            [got.time.elapsed(), timed_out.time.elapsed()],
            [secs(2); 2],
        )
    });
}

#[test]
fn a_one_way_partition_lets_the_other_way_through() {
    passes(|sim| {
        let (ada, bob) = pair(sim);
        sim.partition_one_way(&[bob], &[ada]);
        ask(sim, ada, bob);
        sim.never("an answer arrives", delivered!(Answer)).witnessed_by(sent!(Answer)).during(millis(400))?;
        sim.heal();
        ask(sim, ada, bob);
        sim.wait(delivered!(Answer { part: 3, .. }).to(ada)).within(secs(1)).map(drop)
    });
}

#[test]
fn timers_fire_on_time_however_distant() {
    passes(|sim| {
        let ada = sim.start("ada", ());
        let mut dice = sim.dice("delays");
        let around_powers = (20..45).flat_map(|power| [-1, 0, 1].map(|step| (1i64 << power) + step));
        let mut delays: Vec<_> = around_powers.map(|nanos| Duration::from_nanos(nanos as u64)).collect();
        delays.extend((0..100).map(|_| dice.spread(millis(1)..secs(100))));
        dice.shuffle(&mut delays);
        delays.iter().for_each(|&delay| sim.command(ada, Command::Set(delay, vec![true])));
        delays.sort();
        for delay in delays {
            let alarm = sim.wait(event!(Event::Alarm(true))).within(delay)?;
            sim.check_eq("its time", alarm.time.elapsed(), delay)?;
        }
        Ok(())
    });
}

#[test]
fn panics_are_failures() {
    let node = fails(|sim| {
        let ada = sim.start("ada", ());
        sim.command(ada, Command::Panic);
        Ok(())
    });
    assert_eq!((node.check.as_str(), node.message.as_str()), ("no-panic", "as told"));
    assert_eq!(fails(|_| panic!("in the script")).check, "scenario-completes");
}

#[test]
fn a_livelock_that_the_bounds_allow_is_unfinished() {
    let ending = play(|sim| {
        sim.set_bounds(seedbed_sim::Bounds { timers_per_second: u32::MAX, ..Default::default() });
        let ada = sim.start("ada", ());
        sim.command(ada, Command::Spin);
        sim.run_for(secs(1))
    });
    assert!(matches!(ending.conclusion, Conclusion::Unfinished(reason) if reason.contains("livelock")));
}

/// A node that has just resumed, and has still to store 1 and then 2.
fn resumed_with_a_backlog(sim: &mut Sim<Puppet>) -> Outcome<NodeId> {
    let ada = sim.start("ada", ());
    sim.pause(ada);
    sim.command(ada, Command::Store(1, true));
    sim.command(ada, Command::Store(2, true));
    sim.run_for(secs(1))?;
    sim.resume(ada);
    Ok(ada)
}

/// Checks what the node's disk holds once all is quiet.
fn ends_up_storing(sim: &mut Sim<Puppet>, node: NodeId, value: Option<u8>) -> Outcome {
    sim.run_for(secs(1))?;
    sim.restart(node);
    sim.wait(event!(Event::Booted { stored, .. } if *stored == value)).within(secs(0)).map(drop)
}

#[test]
fn a_command_after_a_resumption_comes_after_the_backlog() {
    passes(|sim| {
        let ada = resumed_with_a_backlog(sim)?;
        sim.command(ada, Command::Store(3, true));
        ends_up_storing(sim, ada, Some(3))
    });
    passes(|sim| {
        let ada = resumed_with_a_backlog(sim)?;
        sim.pause(ada);
        sim.command(ada, Command::Store(3, true));
        sim.run_for(secs(1))?;
        sim.resume(ada);
        ends_up_storing(sim, ada, Some(3))
    });
}

#[test]
fn a_backlog_does_not_reach_the_next_life() {
    passes(|sim| {
        let ada = resumed_with_a_backlog(sim)?;
        sim.restart(ada);
        ends_up_storing(sim, ada, None)
    });
}

#[test]
fn a_scenarios_pause_outlasts_the_schedules() {
    passes(|sim| {
        let ada = sim.start("ada", ());
        sim.declare(sim.now(), Action::Pause { node: ada, duration: secs(2) });
        sim.run_for(secs(1))?;
        sim.pause(ada);
        sim.run_for(secs(5))?;
        sim.check("still paused", sim.view().is_paused(ada))?;
        sim.resume(ada);
        sim.check("resumed", !sim.view().is_paused(ada))
    });
}

#[test]
fn a_group_can_be_acted_on_before_time_passes() {
    passes(|sim| {
        let swarm = sim.start_many(2, ());
        sim.command(swarm[0], Command::Store(1, true));
        sim.pause(swarm[1]);
        ends_up_storing(sim, swarm[0], Some(1))?;
        sim.check("paused", sim.view().is_paused(swarm[1]))?;
        sim.check_eq("boots", sim.view().boots(swarm[1]), 1)
    });
}

#[test]
fn a_datagram_is_logged_with_the_boots_of_both_its_ends() {
    let (_, log) = play_attempt(&attempt(1, Strategy::Guided, Choices::Strategy), |sim| {
        let (ada, bob) = pair(sim);
        [ada, bob, bob].into_iter().for_each(|node| sim.restart(node));
        ask(sim, ada, bob);
        sim.restart(ada);
        sim.wait(event!(Event::Got(_)).on(ada)).within(secs(1)).map(drop)
    });
    let boots =
        |is: fn(&What) -> bool| log.iter().find(|entry| is(&entry.what)).map(|at| (at.boot, at.peer_boot));
    assert_eq!(boots(|what| matches!(what, What::Send(..))), Some((2, 3)));
    assert_eq!(boots(|what| matches!(what, What::Deliver(_))), Some((3, 2)));
}

#[test]
fn a_sync_has_the_event_that_asked_for_it_as_its_cause_even_after_a_pause() {
    let log = crate::story::log_of(1, Strategy::Guided, |sim| {
        let (ada, _) = pair(sim);
        sim.command(ada, Command::Store(1, true));
        sim.pause(ada);
        sim.run_for(secs(1))?;
        sim.resume(ada);
        sim.wait(event!(Event::Synced)).within(secs(1)).map(drop)
    });
    let command = log.iter().find(|entry| matches!(entry.what, What::Command(_))).unwrap();
    assert_eq!(log.iter().find(|entry| entry.what == What::Synced).unwrap().cause, Some(command.id));
}
