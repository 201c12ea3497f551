//! Attempts that go on past their failures.

use crate::fixture::*;
use seedbed_format::log::{Entry, What};
use seedbed_format::{Attempt, Choices, Conclusion, Ending, Extent, Strategy, Until};
use seedbed_node::{millis, secs};
use seedbed_sim::{Happening, Monitor, Outcome, Review, Seen, Sim};

fn play_until(until: Until, script: Script) -> (Ending, Vec<Entry>) {
    play_attempt(&Attempt { until, ..attempt(1, Strategy::Guided, Choices::Strategy) }, script)
}

fn failed_checks(ending: &Ending) -> Vec<&str> {
    let Conclusion::Failed(failures) = &ending.conclusion else { panic!("{:?}", ending.conclusion) };
    failures.iter().map(|failure| failure.check.as_str()).collect()
}

/// Fails at every event of a node, with the cause that the function makes of the time in nanoseconds.
struct Complains(fn(u64) -> String);

impl Monitor<Event> for Complains {
    fn observe(&mut self, seen: &Seen<'_, Event>, review: &mut Review<'_>) {
        if let Happening::Event(_) = seen.what {
            review.fail("silent", &self.0(seen.time.0), "it spoke", &[seen.node]);
        }
    }
}

fn three_failures(sim: &mut Sim<Puppet>) -> Outcome {
    let (ada, bob) = pair(sim);
    sim.never("ada is calm", raised().on(ada)).over(..secs(5));
    sim.never("bob is calm", raised().on(bob)).over(..secs(5));
    sim.command(ada, Command::Set(secs(1), vec![true, false, true]));
    sim.command(bob, Command::Set(secs(2), vec![true]));
    sim.run_for(secs(10))?;
    sim.check("it adds up", false)?;
    sim.check("never reached", false)
}

#[test]
fn a_window_is_listed_once_for_each_signature_and_a_failed_check_ends_the_run() {
    let (ending, log) = play_until(Until::End, three_failures);
    assert_eq!(failed_checks(&ending), ["ada is calm", "bob is calm", "it adds up"]);
    assert_eq!((ending.instances, ending.could_go_on), (vec![2, 1, 1], false));
    assert!(!log.iter().any(|entry| matches!(entry.what, What::CheckHeld(_))), "a failed window never holds");
}

#[test]
fn a_window_judges_what_follows_its_first_violation() {
    let (ending, _) = play_until(Until::End, |sim| {
        let (ada, bob) = pair(sim);
        let noise = seedbed_sim::event!(Event::Synced | Event::Got(_));
        sim.never("quiet", noise).witnessed_by(raised()).over(..secs(5));
        sim.command(ada, Command::Store(1, true));
        sim.run_for(secs(1))?;
        sim.command(ada, Command::Ask(sim.view().address(bob)));
        Ok(())
    });
    assert_eq!(failed_checks(&ending), ["quiet", "quiet"]);
    assert!(ending.conclusion.failure().unwrap().circumstances[0].starts_with("when a datagram"));
    assert!(ending.coverage.open_windows.is_empty());
}

#[test]
fn a_violation_that_stands_counts_once_for_each_node() {
    let (ending, _) = play_until(Until::End, |sim| {
        let (ada, bob) = pair(sim);
        let watch = sim.watch(raised());
        sim.never("value", raised()).over(..secs(5));
        sim.never("watch", watch).over(..secs(5));
        for node in [ada, ada, bob, bob] {
            sim.command(node, Command::Show(vec![true]));
        }
        Ok(())
    });
    assert_eq!((failed_checks(&ending), &ending.instances), (vec!["value", "watch"], &vec![2, 2]));
}

#[test]
fn a_value_that_stays_wrong_hides_no_other_half_of_an_or() {
    use seedbed_sim::{Condition, event};
    let (ending, _) = play_until(Until::End, |sim| {
        let (ada, bob) = pair(sim);
        sim.never("first", raised().or(event!(Event::Got(_)))).over(..secs(5));
        sim.never("nested", event!(Event::Synced).or(event!(Event::Got(_)).or(raised()))).over(..secs(5));
        sim.command(bob, Command::Show(vec![true, true]));
        sim.run_for(secs(1))?;
        sim.command(ada, Command::Ask(sim.view().address(bob)));
        Ok(())
    });
    assert_eq!(failed_checks(&ending), ["first", "nested", "first", "nested"]);
    assert_eq!(ending.instances, [1, 1, 3, 3]);
    assert_eq!(ending.conclusion.earlier_failures()[2].nodes, [seedbed_format::NodeId(0)]);
}

fn misses_a_wait(sim: &mut Sim<Puppet>) -> Outcome {
    let (ada, bob) = pair(sim);
    sim.never("ada is calm", raised().on(ada)).over(..secs(5));
    sim.never("bob is calm", raised().on(bob)).over(..secs(5));
    sim.never("unwitnessed", raised().on(bob)).witnessed_by(raised().on(bob)).over(..secs(5));
    sim.never("endless", raised().on(bob)).over(..);
    sim.command(ada, Command::Set(secs(3), vec![true]));
    sim.wait(raised().on(bob)).named("bob stirs").within(secs(1)).map(drop)
}

#[test]
fn open_windows_are_judged_after_a_missed_wait_and_those_that_hold_are_named() {
    let (first, start) = play_until(Until::FirstFailure, misses_a_wait);
    assert!(first.could_go_on && failed_checks(&first) == ["bob stirs"]);
    let (ending, log) = play_until(Until::End, misses_a_wait);
    assert_eq!(failed_checks(&ending), ["bob stirs", "ada is calm"]);
    assert!(
        log.starts_with(&start)
            && log.iter().any(|entry| entry.what == What::CheckHeld("bob is calm".into()))
    );
    assert_eq!(Vec::from_iter(&ending.coverage.open_windows), ["bob is calm", "endless", "unwitnessed"]);
    assert_eq!(ending.extent, Extent::ended_by("bob stirs", "the deadline passed"));
}

#[test]
fn an_attempt_that_stops_earlier_has_the_start_of_the_same_log() {
    let (whole, whole_log) = play_until(Until::End, three_failures);
    let second = whole.conclusion.earlier_failures()[1].signature();
    for (until, failures) in [(Until::FirstFailure, 1), (Until::Failure(second), 2)] {
        let (ending, log) = play_until(until, three_failures);
        assert_eq!(failed_checks(&ending), failed_checks(&whole)[..failures]);
        assert!(ending.could_go_on && whole_log.starts_with(&log));
        assert!(matches!(log.last().unwrap().what, What::CheckFailed(_)));
    }
}

#[test]
fn a_panic_is_a_crash_and_the_node_comes_back_with_its_disk() {
    let (ending, log) = play_until(Until::End, |sim| {
        let ada = sim.start("ada", ());
        sim.command(ada, Command::Store(7, true));
        sim.run_for(secs(1))?;
        sim.command(ada, Command::Panic);
        sim.check("it is down", !sim.view().is_up(ada))?;
        let is_restored = |event: &Event| matches!(event, Event::Booted { stored: Some(7), .. });
        sim.wait(seedbed_sim::Events::matching("restored", is_restored)).within(secs(2)).map(drop)
    });
    assert_eq!((failed_checks(&ending), ending.time.elapsed()), (vec!["no-panic"], secs(2)));
    assert_eq!(log.iter().filter(|entry| entry.what == What::Crash).count(), 1);
}

#[test]
fn a_run_that_has_failed_stays_failed_when_it_is_cut_off() {
    let attempt = Attempt {
        until: Until::End,
        give_up_at: seedbed_node::VirtualTime::ZERO + millis(1500),
        ..attempt(1, Strategy::Guided, Choices::Strategy)
    };
    assert_eq!(failed_checks(&play_attempt(&attempt, three_failures).0), ["ada is calm"]);
}

fn chatters(sim: &mut Sim<Puppet>, cause: fn(u64) -> String) -> Outcome {
    sim.monitor(Complains(cause));
    let (ada, bob) = pair(sim);
    for _ in 0..100_000 {
        ask(sim, ada, bob);
        sim.run_for(secs(1))?;
    }
    Ok(())
}

#[test]
fn a_run_goes_on_to_its_end_however_far_that_is_and_counts_repeats_as_one_failure() {
    let attempt = Attempt { until: Until::End, log: None, ..attempt(1, Strategy::Guided, Choices::Strategy) };
    let (ending, _) = play_attempt(&attempt, |sim| chatters(sim, |_| "it spoke".into()));
    // The nodes speak as they boot and as answers arrive, which are two circumstances.
    assert_eq!(failed_checks(&ending), ["silent", "silent"]);
    assert!(ending.instances.iter().all(|&count| count > 1) && ending.instances[1] > 1000);
    assert!(ending.events > 500_000 && ending.time.elapsed() >= secs(100_000), "{}", ending.events);
    assert_eq!(ending.extent, Extent::Whole);
}

#[test]
fn causes_that_quote_the_time_end_the_run_at_the_limit_of_distinct_failures() {
    let (ending, _) = play_until(Until::End, |sim| chatters(sim, |time| format!("it spoke at {time}")));
    assert_eq!(failed_checks(&ending).len(), Until::FAILURES_MAX);
    assert!(matches!(ending.extent, Extent::CutShort(_)));
}

#[test]
fn a_window_tells_apart_each_sort_of_violation_that_it_forbids() {
    use seedbed_sim::{Condition, event};
    let (ending, _) = play_until(Until::End, |sim| {
        let (ada, _) = pair(sim);
        sim.run_for(secs(1))?;
        sim.never("one", event!(Event::Synced)).over(..secs(5));
        sim.never("pattern", event!(Event::Synced | Event::Alarm(_))).over(..secs(5));
        sim.never("guard", event!(it if !matches!(it, Event::Booted { .. }))).over(..secs(5));
        sim.never("or", event!(Event::Alarm(_)).or(event!(Event::Alarm(true)))).over(..secs(5));
        sim.command(ada, Command::Store(1, true));
        sim.run_for(secs(1))?;
        sim.command(ada, Command::Set(secs(1), vec![true]));
        Ok(())
    });
    let Conclusion::Failed(failures) = &ending.conclusion else { panic!("{:?}", ending.conclusion) };
    let causes = |check| Vec::from_iter(failures.iter().filter(|it| it.check == check).map(|it| &*it.cause));
    assert_eq!(causes("one"), ["it happened"]);
    assert_eq!(causes("pattern"), ["it happened: Synced", "it happened: Alarm"]);
    assert_eq!(causes("guard"), causes("pattern"));
    assert_eq!(causes("or").len(), 2, "{failures:?}");
}

#[test]
fn a_panic_ends_only_the_process() {
    for seed in 0..20 {
        let attempt = Attempt { until: Until::End, ..attempt(seed, Strategy::Guided, Choices::Strategy) };
        let (ending, _) = play_attempt(&attempt, |sim| {
            let ada = sim.start("ada", ());
            sim.command(ada, Command::Store(7, false));
            sim.command(ada, Command::Panic);
            sim.wait(seedbed_sim::event!(Event::Booted { stored: Some(7), .. })).within(secs(2)).map(drop)
        });
        assert_eq!(failed_checks(&ending), ["no-panic"]);
    }
}

#[test]
fn a_value_that_stays_wrong_hides_no_other_half_of_an_or_at_any_depth() {
    use seedbed_sim::{Condition, event};
    let (ending, _) = play_until(Until::End, |sim| {
        let (ada, _) = pair(sim);
        let wrong = || lowered().or(event!(Event::Synced));
        let watch = sim.watch(wrong());
        sim.never("watch", watch.clone()).over(..secs(5));
        sim.never("same watch", watch).over(..secs(5));
        sim.never("and", wrong().and(lowered())).over(..secs(5));
        sim.run_for(secs(1))?;
        sim.command(ada, Command::Store(1, true));
        Ok(())
    });
    assert_eq!(failed_checks(&ending), ["watch", "same watch", "and"].repeat(2));
}
