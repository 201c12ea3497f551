//! A monitor's alarms, and which events a monitor or a condition is shown.

use crate::fixture::*;
use seedbed_format::{Choices, Conclusion, Strategy};
use seedbed_node::{VirtualTime, secs};
use seedbed_sim::{Condition, Happening, Interest, Monitor, NodeId, Outcome, Review, Seen, Sim, View};
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

/// The alarm that a command sets must go off within five seconds.
struct Answered {
    due: Option<VirtualTime>,
    cancels: bool,
}

impl Monitor<Event> for Answered {
    fn observe(&mut self, seen: &Seen<'_, Event>, review: &mut Review<'_>) {
        if let Some(Command::Set(..)) = seen.command() {
            review.set_alarm(*self.due.insert(seen.time + secs(5)), 0);
        } else if let Happening::Event(Event::Alarm(_)) = seen.what
            && let Some(due) = self.due.take()
            && self.cancels
        {
            review.cancel_alarm(due, 0);
        }
    }

    fn on_alarm(&mut self, _: u64, review: &mut Review<'_>) {
        if self.due.is_some() {
            review.fail("answered", "no answer came", "none came within 5s", &[]);
        }
    }
}

fn answer_after(sim: &mut Sim<Puppet>, delay: Duration, cancels: bool) -> Outcome {
    sim.monitor(Answered { due: None, cancels });
    let ada = sim.start("ada", ());
    sim.command(ada, Command::Set(delay, vec![true]));
    sim.run_for(secs(1))
}

#[track_caller]
fn passes_at(time: Duration, script: Script) {
    let ending = play(script);
    assert_eq!((ending.conclusion, ending.time.elapsed()), (Conclusion::Passed, time));
}

#[test]
fn an_alarm_that_is_pending_at_the_return_is_judged() {
    assert_eq!(fails(|sim| answer_after(sim, secs(6), false)).check, "answered");
    passes_at(secs(5), |sim| answer_after(sim, secs(3), false));
}

#[test]
fn a_cancelled_alarm_prolongs_the_run_no_further() {
    passes_at(secs(3), |sim| answer_after(sim, secs(3), true));
}

#[test]
fn an_alarm_that_an_event_sets_after_the_return_is_judged() {
    /// Gives each event a deadline, and fails at that of a raised alarm.
    struct Deadlines;

    impl Monitor<Event> for Deadlines {
        fn observe(&mut self, seen: &Seen<'_, Event>, review: &mut Review<'_>) {
            if let Happening::Event(&Event::Alarm(is_raised)) = seen.what {
                review.set_alarm(seen.time + secs(2), is_raised.into());
            }
        }

        fn on_alarm(&mut self, is_raised: u64, review: &mut Review<'_>) {
            if is_raised == 1 {
                review.fail("lowered", "it stayed raised", "", &[]);
            }
        }
    }

    let failure = fails(|sim| {
        sim.monitor(Deadlines);
        let ada = sim.start("ada", ());
        (0..3).for_each(|second| sim.command(ada, Command::Set(secs(second), vec![second == 2])));
        sim.run_for(seedbed_node::millis(1))
    });
    assert_eq!(failure.check, "lowered");
}

#[test]
fn an_alarm_that_repeats_prolongs_the_run_once() {
    struct Ticker;

    impl Monitor<Event> for Ticker {
        fn start(&mut self, review: &mut Review<'_>) {
            self.on_alarm(0, review);
        }

        fn observe(&mut self, _: &Seen<'_, Event>, _: &mut Review<'_>) {}

        fn on_alarm(&mut self, _: u64, review: &mut Review<'_>) {
            review.set_alarm(review.view.now() + secs(2), 0);
        }
    }

    passes_at(secs(6), |sim| {
        pair(sim);
        sim.monitor(Ticker);
        sim.run_for(secs(5))
    });
}

#[test]
fn a_watch_does_not_prolong_the_run() {
    passes_at(secs(1), |sim| {
        pair(sim);
        let watch = sim.watch(lowered().lasting(secs(10)));
        sim.wait(watch).at_most(secs(1)).map(drop)
    });
}

/// Never holds, and counts the events that it is shown.
struct Counting(Interest, Rc<Cell<usize>>);

impl Condition<Event> for Counting {
    type Output = ();

    fn check(&mut self, seen: Option<&Seen<'_, Event>>, _: View<'_>) -> Option<()> {
        self.1.update(|count| count + usize::from(seen.is_some()));
        None
    }

    fn describe(&self) -> String {
        "nothing".into()
    }

    fn interests(&self) -> Vec<Interest> {
        vec![self.0]
    }
}

#[test]
fn a_window_is_shown_only_the_events_that_touch_it() {
    passes(|sim| {
        let [ada, bob, cy]: [NodeId; 3] = ["ada", "bob", "cy"].map(|name| sim.start(name, ()));
        sim.run_for(secs(1))?;
        let expected = [
            (Interest::EVENTS.at(ada), 4),
            (Interest::EVENTS.at(bob), 0),
            (Interest::value("alarm"), 1),
            (Interest::value("another"), 0),
            (Interest::datagrams(Some(Ask)).at(bob), 2),
            (Interest::datagrams(None).at(cy), 0),
        ];
        let counts = expected.map(|(interest, _)| {
            let count = Rc::default();
            sim.never("nothing", Counting(interest, Rc::clone(&count))).over(..secs(1));
            count
        });
        ask(sim, ada, bob);
        sim.command(cy, Command::Show(vec![true]));
        sim.run_for(secs(1))?;
        sim.check_eq("events shown", counts.map(|count| count.get()), expected.map(|(_, count)| count))
    });
}

thread_local! {
    static TEXTS: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
}

struct Printer;

impl Monitor<Event> for Printer {
    fn observe(&mut self, seen: &Seen<'_, Event>, _: &mut Review<'_>) {
        TEXTS.with_borrow_mut(|texts| texts.push(format!("{seen:?}")));
    }
}

#[test]
fn an_event_prints_the_same_whether_or_not_a_log_is_wanted() {
    let script: Script = |sim| {
        sim.monitor(Printer);
        sim.start("ada", ());
        sim.run_for(secs(1))
    };
    play(script);
    let unlogged = TEXTS.take();
    play_attempt(&attempt(1, Strategy::Guided, Choices::Strategy), script);
    assert!(unlogged.iter().any(|text| text.contains("Published")), "{unlogged:?}");
    assert_eq!(TEXTS.take(), unlogged);
}
