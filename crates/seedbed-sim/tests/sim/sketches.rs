//! A sketch gives its decisions to datagrams that resemble those it expects, whatever their ids.

use crate::fixture::*;
use seedbed_format::log::{Entry, What};
use seedbed_format::schedule::{Arrival, Decision, Fate};
use seedbed_format::{Choices, Ending, EventId, Schedule, Sending, Sketch, Strategy, VirtualTime};
use seedbed_node::{Label, millis, secs};
use seedbed_sim::{Faults, NodeId};

const ADA: NodeId = NodeId(0);
const BOB: NodeId = NodeId(1);

/// Ada asks at once, and Bob sends three parts 20 ms later. It ends in a failure so that it returns its schedule.
fn ask(choices: Choices) -> (Ending, Vec<Entry>) {
    play_attempt(&attempt(1, Strategy::Plain, choices), |sim| {
        let (ada, bob) = pair(sim);
        sim.allow(Faults::all());
        sim.command(ada, Command::Ask(sim.view().address(bob)));
        sim.run_for(secs(1))?;
        sim.check("the end", false)
    })
}

/// Expects part 2 at 50 ms, under an id that nothing will have, and has it take 100 ms.
fn sketch() -> Sketch {
    let (id, label) = (EventId(7), Label::new(Answer).part(2, 3));
    let late = Decision::Datagram { id, from: BOB, to: ADA, fate: Fate::Arrive(Arrival::After(millis(100))) };
    Sketch {
        schedule: Schedule { latency: Some(millis(20)), absent: Vec::new(), decisions: vec![late].into() },
        sends: vec![Sending { id, from: BOB, to: ADA, label, at: VirtualTime::ZERO + millis(50) }],
        slack: millis(30),
        keep_arrivals: false,
        drop_others: false,
    }
}

/// The part that each delivery carried, and its time in milliseconds.
fn arrivals(sketch: Sketch) -> Vec<(u8, u128)> {
    let arrival = |entry: Entry| match entry.what {
        What::Deliver(datagram) => Some((datagram.label.part, entry.time.elapsed().as_millis())),
        _ => None,
    };
    ask(Choices::Sketched(sketch)).1.into_iter().filter_map(arrival).collect()
}

#[test]
fn a_lookalike_takes_the_latency_or_the_arrival() {
    assert_eq!(arrivals(sketch()), [(0, 20), (1, 40), (3, 40), (2, 120)]);
    assert_eq!(arrivals(Sketch { keep_arrivals: true, ..sketch() }), [(0, 20), (1, 40), (3, 40), (2, 150)]);
}

#[test]
fn a_datagram_beyond_the_slack_is_left_alone() {
    assert_eq!(arrivals(Sketch { slack: millis(29), ..sketch() }), [(0, 20), (1, 40), (2, 40), (3, 40)]);
}

#[test]
fn unexpected_datagrams_can_be_dropped() {
    assert_eq!(arrivals(Sketch { drop_others: true, ..sketch() }), []);
}

#[test]
fn what_a_sketch_did_replays_as_an_ordinary_schedule() {
    let (sketched, _) = ask(Choices::Sketched(sketch()));
    assert_eq!(ask(Choices::Recorded(sketched.schedule.unwrap())).0.log_hash, sketched.log_hash);
    assert_ne!(ask(Choices::Recorded(sketch().schedule)).0.log_hash, sketched.log_hash);
}
