//! Crashes, disks, pauses, partitions and misbehaving nodes.

use crate::fixture::*;
use seedbed_format::Conclusion;
use seedbed_node::{millis, secs};
use seedbed_sim::{delivered, event, sent};

#[test]
fn a_crash_keeps_only_what_a_finished_sync_covered() {
    passes(|sim| {
        let ada = sim.start("ada", ());
        sim.command(ada, Command::Store(1, true));
        sim.command(ada, Command::Store(2, false));
        sim.wait(event!(Event::Synced)).within(secs(1))?;
        sim.command(ada, Command::Store(3, true));
        sim.restart(ada);
        sim.wait(event!(Event::Booted { stored: Some(1), .. })).within(secs(0))?;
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
        sim.command(ada, Command::Ask(([127, 1, 0, 1], 9000).into()));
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
fn a_livelock_at_one_instant_is_unfinished() {
    let ending = play(|sim| {
        let ada = sim.start("ada", ());
        sim.command(ada, Command::Spin);
        sim.run_for(secs(1))
    });
    assert!(matches!(ending.conclusion, Conclusion::Unfinished(reason) if reason.contains("livelock")));
}
