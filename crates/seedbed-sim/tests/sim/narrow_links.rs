//! Links that have a rate and a queue.

use std::collections::BTreeMap;

use seedbed_format::log::{Entry, Loss, What};
use seedbed_format::{Choices, Strategy};
use seedbed_node::{millis, secs};
use seedbed_sim::{Bottleneck, Faults, Impairment, Links, NodeId, Outcome, Packets, Sim};

use crate::fixture::*;

/// A packet of 1,000 bytes takes 100 ms, and three can wait behind one.
const NARROW: Bottleneck = Bottleneck { rate: 10_000, queue: 3000 };

fn log_of(script: Script) -> Vec<Entry> {
    play_attempt(&attempt(1, Strategy::Guided, Choices::Strategy), script).1
}

/// Three nodes that are 10 ms apart.
fn trio(sim: &mut Sim<Puppet>) -> [NodeId; 3] {
    sim.set_links(Links { latency: millis(10)..millis(10), ..Links::default() });
    ["ada", "bob", "cy"].map(|name| sim.start(name, ()))
}

fn send(sim: &mut Sim<Puppet>, from: NodeId, to: NodeId) {
    sim.command(from, Command::Send(sim.view().address(to), 972));
}

/// The millisecond at which each flight ended, and its loss.
fn ends(script: Script) -> Vec<(u128, Option<Loss>)> {
    let end = |entry: Entry| match entry.what {
        What::Deliver(_) => Some((entry.time.elapsed().as_millis(), None)),
        What::Drop(_, loss) => Some((entry.time.elapsed().as_millis(), Some(loss))),
        _ => None,
    };
    log_of(script).into_iter().filter_map(end).collect()
}

#[test]
fn all_receivers_share_an_uplink_whose_full_queue_loses_the_latest() {
    let ends = ends(|sim| {
        let [ada, bob, cy] = trio(sim);
        sim.impair(ada, Impairment::Uplink(NARROW));
        [bob, cy, bob, cy, bob].into_iter().for_each(|to| send(sim, ada, to));
        send(sim, bob, ada);
        sim.run_for(secs(1))
    });
    assert_eq!(
        ends,
        [(0, Some(Loss::UplinkFull)), (10, None), (110, None), (210, None), (310, None), (410, None)]
    );
}

#[test]
fn all_senders_share_a_downlink() {
    let ends = ends(|sim| {
        let [ada, bob, cy] = trio(sim);
        sim.impair(ada, Impairment::Downlink(NARROW));
        [bob, cy, bob, cy, bob].into_iter().for_each(|from| send(sim, from, ada));
        send(sim, ada, bob);
        sim.run_for(secs(1))
    });
    let (early, late) = ends.split_at(2);
    assert!(early.contains(&(10, Some(Loss::DownlinkFull))) && early.contains(&(10, None)), "{early:?}");
    assert_eq!(late, [(110, None), (210, None), (310, None), (410, None)]);
}

#[test]
fn no_gate_takes_a_datagram_or_its_copy_past_the_queue() {
    let ends = ends(|sim| {
        let [ada, bob, cy] = trio(sim);
        sim.impair(ada, Impairment::Uplink(NARROW));
        let held = sim.hold(Packets::any().to(bob));
        sim.delay(Packets::any().to(cy), millis(20));
        sim.duplicate(Packets::any().to(cy));
        send(sim, ada, bob);
        send(sim, ada, cy);
        sim.run_for(millis(1))?;
        sim.release(held);
        sim.run_for(secs(1))
    });
    assert_eq!(ends, [(110, None), (210, None), (210, None)]);
}

#[test]
fn later_datagrams_wait_behind_a_queue_that_has_outlived_its_rate() {
    let ends = ends(|sim| {
        let [ada, bob, cy] = trio(sim);
        sim.impair(ada, Impairment::Downlink(NARROW));
        send(sim, bob, ada);
        sim.run_for(millis(20))?;
        sim.restore(ada);
        send(sim, cy, ada);
        sim.run_for(millis(180))?;
        send(sim, cy, ada);
        sim.run_for(secs(1))
    });
    assert_eq!(ends, [(110, None), (110, None), (210, None)]);
}

#[test]
fn a_queue_holds_as_many_bytes_when_its_rate_changes() {
    fn change<const RATE: u64>(sim: &mut Sim<Puppet>) -> Outcome {
        let [ada, bob, _] = trio(sim);
        sim.impair(ada, Impairment::Uplink(NARROW));
        (0..4).for_each(|_| send(sim, ada, bob));
        sim.run_for(millis(150))?;
        sim.impair(ada, Impairment::Uplink(Bottleneck { rate: RATE, ..NARROW }));
        (0..2).for_each(|_| send(sim, ada, bob));
        sim.run_for(secs(5))
    }
    // It then holds 2,500 bytes, so there is room for one more packet.
    let with_last = |last| {
        [(110, None), (150, Some(Loss::UplinkFull)), (210, None), (310, None), (410, None), (last, None)]
    };
    assert_eq!(ends(change::<1_000_000>), with_last(411));
    assert_eq!(ends(change::<1000>), with_last(1410));
}

#[test]
fn a_long_datagram_needs_room_for_all_its_fragments() {
    let ends = ends(|sim| {
        let [ada, bob, _] = trio(sim);
        sim.impair(ada, Impairment::Uplink(NARROW));
        for length in [60_000, 3972, 3972] {
            sim.command(ada, Command::Send(sim.view().address(bob), length));
        }
        sim.run_for(secs(10))
    });
    assert_eq!(ends, [(0, Some(Loss::UplinkFull)), (0, Some(Loss::UplinkFull)), (410, None)]);
}

#[test]
fn a_rate_of_zero_is_refused() {
    let failure = fails(|sim| {
        let [ada, ..] = trio(sim);
        sim.impair(ada, Impairment::Uplink(Bottleneck::new(0)));
        Ok(())
    });
    assert!(failure.message.contains("rate must be above zero"), "{}", failure.message);
}

/// Twenty seconds of bursts under these faults, and four more in the calm.
fn bursts<const FAULTS: u64>(sim: &mut Sim<Puppet>) -> Outcome {
    let nodes = ["ada", "bob", "cy", "dee"].map(|name| sim.start(name, ()));
    sim.allow(Faults::from_bits_truncate(FAULTS));
    for round in 0..240 {
        if round == 200 {
            sim.calm();
        }
        (0..4).for_each(|_| send(sim, nodes[round % 4], nodes[(round + 1 + round / 4 % 3) % 4]));
        sim.run_for(millis(100))?;
    }
    sim.run_for(millis(100))?;
    sim.check("the schedule is kept", false)
}

#[test]
fn every_strategy_fills_both_queues_keeps_order_ends_within_the_longest_fault_and_replays() {
    const NARROW_ONLY: Script = bursts::<{ Faults::NARROW_LINK.bits() }>;
    const WITH_OTHERS: Script =
        bursts::<{ Faults::NARROW_LINK.union(Faults::all()).union(Faults::NAT).bits() }>;
    for strategy in [Strategy::Plain, Strategy::Dense, Strategy::Pct, Strategy::Guided] {
        let mut losses = Vec::new();
        for seed in 0..20 {
            let [log, _] = [NARROW_ONLY, WITH_OTHERS].map(|script| {
                let (ending, log) = play_attempt(&attempt(seed, strategy, Choices::Strategy), script);
                let replayed = Choices::Recorded(ending.schedule.unwrap());
                assert_eq!(
                    play_attempt(&attempt(seed, strategy, replayed), script).0.log_hash,
                    ending.log_hash
                );
                log
            });
            let (mut sends, mut latest) = (BTreeMap::new(), BTreeMap::new());
            for Entry { index, time, id, what, .. } in log {
                match what {
                    What::Send(..) => _ = sends.insert(id, index),
                    What::Queue(_, direction, stay) => {
                        assert!(stay.time <= secs(2), "{strategy} {seed}: {stay:?} in the {direction}");
                        assert!((time + stay.time).elapsed() <= secs(22), "{strategy} {seed}");
                    }
                    What::Drop(_, loss) => losses.push(loss),
                    What::Deliver(it) => {
                        assert!(
                            latest.insert((it.from, it.to), sends[&id]) < Some(sends[&id]),
                            "{strategy} {seed}"
                        );
                    }
                    _ => {}
                }
            }
        }
        assert!(losses.contains(&Loss::UplinkFull) && losses.contains(&Loss::DownlinkFull), "{strategy}");
    }
}

#[test]
fn no_packet_stays_beyond_the_longest_fault_however_a_strategy_raises_the_rate() {
    use seedbed_format::schedule::{Action, Decision, Schedule, Step, Trigger};
    use seedbed_format::{EventId, VirtualTime};
    let step = |number: u64| {
        let impairment = Impairment::Uplink(Bottleneck { rate: 8000 << number, queue: u32::MAX });
        let action = Action::Impair { node: NodeId(0), impairment, duration: Some(secs(2)) };
        let when = Trigger::At(VirtualTime::ZERO + millis(1 + 100 * number));
        Decision::Step(Step { id: EventId(number + 1), when, action })
    };
    let schedule = Schedule { decisions: Vec::from_iter((0..4).map(step)).into(), ..Schedule::default() };
    let (_, log) = play_attempt(&attempt(1, Strategy::Guided, Choices::Recorded(schedule)), |sim| {
        let [ada, bob, _] = trio(sim);
        sim.allow(Faults::NARROW_LINK);
        (0..500).try_for_each(|_| sim.run_for(millis(1)).map(|()| send(sim, ada, bob)))
    });
    let stay = |entry: Entry| if let What::Queue(_, _, stay) = entry.what { Some(stay.time) } else { None };
    let longest = log.into_iter().filter_map(stay).max().unwrap();
    assert!((millis(1800)..=secs(2)).contains(&longest), "{longest:?}");
}
