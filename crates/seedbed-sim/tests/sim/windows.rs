//! `never` and `always` cover the whole of `[start, end)` and nothing else.

use crate::fixture::*;
use seedbed_format::{Attempt, Choices, Conclusion, Strategy};
use seedbed_node::{VirtualTime, micros, secs};
use seedbed_sim::{Condition, Happening, Outcome, Seen, Sim, View, event, published};
use std::time::Duration;

const NANO: Duration = Duration::from_nanos(1);

/// The alarm is set as listed, and must be off from 1 s to 2 s.
fn alarm_at(sim: &mut Sim<Puppet>, settings: &[(Duration, &[bool])]) -> Outcome {
    let ada = sim.start("ada", ());
    for (delay, values) in settings {
        sim.command(ada, Command::Set(*delay, values.to_vec()));
    }
    sim.run_for(secs(1))?;
    sim.never("alarm", raised()).during(secs(1))?;
    sim.run_for(secs(1))
}

#[test]
fn catches_the_first_instant() {
    assert_eq!(fails(|sim| alarm_at(sim, &[(secs(1), &[true, false])])).check, "alarm");
}

#[test]
fn catches_the_last_instant() {
    assert_eq!(fails(|sim| alarm_at(sim, &[(secs(2) - NANO, &[true])])).check, "alarm");
}

#[test]
fn catches_a_microsecond() {
    let failure = fails(|sim| alarm_at(sim, &[(micros(1_500_000), &[true]), (micros(1_500_001), &[false])]));
    assert!(failure.message.contains("1.500000s (ada)"), "{}", failure.message);
}

#[test]
fn catches_a_value_set_and_cleared_at_one_instant() {
    assert_eq!(fails(|sim| alarm_at(sim, &[(micros(1_500_000), &[true, false])])).check, "alarm");
}

#[test]
fn catches_what_is_already_true_on_entry() {
    assert_eq!(fails(|sim| alarm_at(sim, &[(micros(10), &[true])])).check, "alarm");
}

#[test]
fn catches_a_node_that_then_crashes() {
    let failure = fails(|sim| {
        let ada = sim.start("ada", ());
        sim.never("alarm", raised()).over(secs(0)..secs(5));
        sim.restart(ada);
        sim.command(ada, Command::Set(secs(1), vec![true]));
        let _ignored = sim.wait(event!(Event::Alarm(true))).within(secs(2));
        sim.restart(ada);
        Ok(())
    });
    assert_eq!((failure.check.as_str(), failure.nodes.len()), ("alarm", 1));
}

#[test]
fn violations_just_outside_pass() {
    passes(|sim| alarm_at(sim, &[(secs(1) - NANO, &[true, false]), (secs(2), &[true])]));
}

#[test]
fn a_window_set_in_advance_has_the_same_edges() {
    fn event_at(sim: &mut Sim<Puppet>, delay: Duration) -> Outcome {
        let ada = sim.start("ada", ());
        sim.never("alarm", event!(Event::Alarm(_))).over(secs(1)..secs(2));
        sim.command(ada, Command::Set(delay, vec![true]));
        Ok(())
    }
    passes(|sim| event_at(sim, secs(1) - NANO));
    assert_eq!(fails(|sim| event_at(sim, secs(1))).check, "alarm");
    assert_eq!(fails(|sim| event_at(sim, secs(2) - NANO)).check, "alarm");
    passes(|sim| event_at(sim, secs(2)));
}

#[test]
fn always_is_never_not() {
    fn quiet_until(sim: &mut Sim<Puppet>, delay: Duration) -> Outcome {
        let ada = sim.start("ada", ());
        sim.command(ada, Command::Set(delay, vec![true, false]));
        sim.always("quiet", lowered()).during(secs(2))
    }
    assert_eq!(fails(|sim| quiet_until(sim, secs(1))).check, "quiet");
    passes(|sim| quiet_until(sim, secs(2)));
}

#[test]
fn a_rule_about_time_fires_at_its_deadline_without_any_event() {
    fn raised_for(sim: &mut Sim<Puppet>, length: Duration) -> Outcome {
        let ada = sim.start("ada", ());
        sim.command(ada, Command::Set(secs(1), vec![true]));
        sim.command(ada, Command::Set(secs(1) + length, vec![false]));
        sim.never("stuck", raised().lasting(secs(10))).during(secs(60))
    }
    let ending = play(|sim| raised_for(sim, secs(40)));
    assert!(matches!(ending.conclusion, Conclusion::Failed(_)));
    assert_eq!(ending.time.elapsed(), secs(11));
    passes(|sim| raised_for(sim, secs(10) - NANO));
}

#[test]
fn a_run_cut_off_before_its_window_ends_is_not_a_pass() {
    let give_up_at = VirtualTime::ZERO + secs(29);
    let cut = Attempt { give_up_at, ..attempt(1, Strategy::Guided, Choices::Strategy) };
    let (ending, _) = play_attempt(&cut, |sim| {
        sim.start("ada", ());
        let _ignored = sim.never("alarm", raised()).during(secs(30));
        Ok(())
    });
    assert!(matches!(ending.conclusion, Conclusion::Unfinished(_)));
}

#[test]
fn a_window_that_never_opens_fails() {
    let unopened = fails(|sim| {
        sim.start("ada", ());
        sim.never("alarm", raised()).after(event!(Event::Synced), secs(1));
        sim.run_for(secs(5))
    });
    let empty = fails(|sim| sim.never("alarm", raised()).during(Duration::ZERO));
    assert!([unopened, empty].iter().all(|failure| failure.cause == "its window never opened"));
}

#[test]
fn silence_is_not_a_pass() {
    fn witnessed(sim: &mut Sim<Puppet>, delay: Duration) -> Outcome {
        let ada = sim.start("ada", ());
        sim.command(ada, Command::Set(delay, vec![false]));
        sim.never("alarm", raised()).witnessed_by(event!(Event::Alarm(_))).during(secs(2))
    }
    passes(|sim| witnessed(sim, secs(1)));
    assert_eq!(fails(|sim| witnessed(sim, secs(2))).cause, "it had no witness");
    let misspelt = fails(|sim| {
        sim.start("ada", ());
        sim.never("alarm", published("alram", |alarm: &bool| *alarm)).during(secs(1))
    });
    assert!(misspelt.message.contains("alram"));
}

#[test]
fn forgetting_the_window_fails() {
    let failure = fails(|sim| {
        let _ = sim.never("alarm", raised());
        sim.run_for(secs(1))
    });
    assert_eq!(failure.check, "checks-complete");
}

#[test]
fn every_witness_must_occur() {
    let failure = fails(|sim| {
        let ada = sim.start("ada", ());
        sim.command(ada, Command::Store(1, true));
        let window = sim.never("alarm", raised()).witnessed_by(event!(Event::TimedOut));
        window.witnessed_by(event!(Event::Synced)).during(secs(1))
    });
    assert!(failure.message.contains("TimedOut never occurred"), "{}", failure.message);
}

#[test]
fn a_misspelt_name_fails_however_it_is_wrapped() {
    fn misspelt() -> seedbed_sim::State<bool> {
        published("alram", |alarm| *alarm)
    }
    let watched = fails(|sim| {
        sim.start("ada", ());
        let watch = sim.watch(misspelt());
        sim.never("alarm", watch).during(secs(1))
    });
    let grouped = fails(|sim| {
        let swarm = sim.start_many(2, ());
        sim.never("alarm", swarm.each(misspelt())).during(secs(1))
    });
    assert!([watched, grouped].iter().all(|failure| failure.message.contains("alram")));
}

#[test]
fn a_window_too_short_for_its_rule_fails() {
    fn stuck(sim: &mut Sim<Puppet>, length: Duration) -> Outcome {
        sim.start("ada", ());
        sim.never("stuck", lowered().lasting(secs(10))).during(length)
    }
    assert_eq!(fails(|sim| stuck(sim, secs(10))).cause, "it could not fail");
    assert_eq!(fails(|sim| stuck(sim, secs(10) + NANO)).cause, "it happened");
}

#[test]
fn a_rule_that_is_too_long_fails_however_it_is_wrapped() {
    let scripts: [Script; 5] = [
        |sim| {
            pair(sim);
            let watch = sim.watch(raised().lasting(secs(10)));
            sim.never("stuck", watch).during(secs(5))
        },
        |sim| {
            pair(sim);
            sim.always("stuck", raised().lasting(secs(10))).during(secs(5))
        },
        |sim| {
            pair(sim);
            sim.never("stuck", event!(Event::Booted { .. }).and(raised().lasting(secs(10)))).during(secs(5))
        },
        |sim| {
            let swarm = sim.start_many(2, ());
            sim.never("stuck", swarm.each(raised().lasting(secs(10)))).during(secs(5))
        },
        |sim| {
            pair(sim);
            sim.never("stuck", raised().lasting(secs(10))).over(..);
            sim.run_for(secs(5))
        },
    ];
    for failure in scripts.map(fails) {
        assert!(failure.message.contains("must last 10s"), "{}", failure.message);
    }
}

#[test]
fn a_window_with_no_end_lasts_until_the_run_ends() {
    fn alarm_after(sim: &mut Sim<Puppet>, delay: Duration) -> Outcome {
        let ada = sim.start("ada", ());
        sim.never("alarm", raised()).over(secs(1)..Duration::MAX);
        sim.never("a longer window", event!(Event::Synced)).over(..secs(8));
        sim.command(ada, Command::Set(delay, vec![true]));
        sim.run_for(secs(5))
    }
    assert_eq!(fails(|sim| alarm_after(sim, secs(7))).check, "alarm");
    let ending = play(|sim| alarm_after(sim, secs(8)));
    assert_eq!((ending.conclusion, ending.time.elapsed()), (Conclusion::Passed, secs(8)));
}

#[test]
fn a_window_with_no_end_must_open_and_last() {
    fn opening_at(sim: &mut Sim<Puppet>, start: Duration) -> Outcome {
        sim.start("ada", ());
        sim.never("alarm", raised()).over(start..);
        sim.run_for(secs(5))
    }
    passes(|sim| opening_at(sim, secs(5) - NANO));
    assert_eq!(fails(|sim| opening_at(sim, secs(5))).cause, "it could not fail");
    assert_eq!(fails(|sim| opening_at(sim, secs(6))).cause, "its window never opened");
}

#[test]
fn a_violation_that_is_noticed_at_a_partition_fails_its_own_check() {
    let failure = fails(|sim| {
        let (ada, bob) = pair(sim);
        sim.never("a cut", AnyPartition).over(..secs(1));
        sim.partition(&[ada], &[bob]);
        Ok(())
    });
    assert_eq!((failure.check.as_str(), failure.nodes.len()), ("a cut", 0));
}

struct AnyPartition;

impl Condition<Event> for AnyPartition {
    type Output = ();

    fn check(&mut self, seen: Option<&Seen<'_, Event>>, _: View<'_>) -> Option<()> {
        matches!(seen?.what, Happening::Partition { .. }).then_some(())
    }

    fn describe(&self) -> String {
        "a partition".into()
    }
}

#[test]
fn a_violation_says_which_kind_of_datagram_led_to_it() {
    let failure = fails(|sim| {
        let (ada, bob) = pair(sim);
        ask(sim, ada, bob);
        sim.never("got", event!(Event::Got(_))).during(secs(1))
    });
    assert_eq!(failure.circumstances, ["when a datagram of kind Answer arrived"]);
    assert!(fails(|sim| alarm_at(sim, &[(secs(1), &[true])])).circumstances.is_empty());
}
