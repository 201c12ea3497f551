//! Nights whose storms need four cores to end within a minute, on fleets of large, small and mixed machines.

use std::time::Duration;

use seedbed_format::Plan;

use super::model::{Kind, Model, PLAIN, plan, secs};
use super::{bound, networks, series};
use crate::ledger::SweepId;
use crate::protocol::work::Job;

const STORMS: u64 = 100;

/// The tables of `suites/nightly.toml` that take time, with the storms first.
fn night() -> Plan {
    let hedge = |strategy| format!("{}strategy = '{strategy}'\n", networks(4000, "50..91"));
    let guided = [networks(24_000, "50..91"), networks(3900, "91..250"), networks(4000, "250..501")].concat();
    let stock = (guided + &hedge("pct") + &hedge("plain")).replace("network", "stock");
    plan(&(series("dense", STORMS as u32) + &stock))
}

/// So many machines of so many cores each, which audit every twentieth run. Their builds take 7 s to arrive.
fn fleet(machines: &[(u32, u32)]) -> Model {
    let mut fleet = Model::with_workers(0);
    (fleet.is_audited, fleet.download_time) = (|run| run % 20 == 0, secs(7.0));
    for &(count, slots) in machines {
        (0..count).for_each(|it| {
            _ = fleet.add(&format!("m{slots}-{it}"), Kind { slots, memory: u64::MAX, ..PLAIN })
        });
    }
    fleet
}

/// Finishes a night within its bound, and gives how many of its storms ended within a minute.
fn finish(fleet: &mut Model, sweep: SweepId, began: Duration, machines: &[(u32, u32)]) -> u64 {
    fleet.finish(sweep);
    let cores = machines.iter().map(|(count, slots)| count * slots).sum();
    let (time, allowed) = (fleet.time - began, bound(&night(), cores).mul_f64(1.05 * 1.15) + secs(10.0));
    let storms = (0..STORMS).filter(|&run| fleet.ends[&Job::run(sweep, run)].1 < secs(60.0)).count();
    let in_vain =
        fleet.ends.iter().filter(|(job, end)| job.sweep == sweep && job.run >= STORMS && end.0 > 0).count();
    println!(
        "{machines:?}: {time:.0?} of {allowed:.0?}, {storms} storms, {in_vain} in vain, wasted {:.0?}",
        fleet.wasted
    );
    assert!(time < allowed);
    assert!(in_vain < 40, "only a night's first runs may be taken at their word");
    storms as u64
}

#[test]
fn every_storm_of_a_busy_night_ends_within_a_minute_if_enough_machines_have_the_cores() {
    for machines in [&[(31, 8)][..], &[(450, 1), (50, 4)], &[(470, 1), (15, 4), (15, 8)]] {
        let mut fleet = fleet(machines);
        for _cold_and_then_warm in 0..2 {
            let (sweep, began) = (fleet.submit(night()), fleet.time);
            assert_eq!(finish(&mut fleet, sweep, began, machines), STORMS);
        }
    }
}

#[test]
fn storms_go_without_cores_rather_than_end_the_night_late() {
    for (machines, least) in [(&[(500, 1)][..], 0), (&[(499, 1), (1, 8)], 6), (&[(495, 1), (5, 8)], 38)] {
        let mut fleet = fleet(machines);
        let sweep = fleet.submit(night());
        assert!(finish(&mut fleet, sweep, Duration::ZERO, machines) >= least);
    }
}

#[test]
fn storms_get_their_cores_after_a_failover_and_the_loss_of_a_tenth_of_the_machines() {
    let machines = &[(450, 1), (25, 4), (25, 8)];
    let mut fleet = fleet(machines);
    let sweep = fleet.submit(night());
    fleet.run_for(secs(40.0));

    fleet.workers().into_iter().step_by(10).for_each(|worker| fleet.lose(worker));
    fleet.fail_over();

    assert!(finish(&mut fleet, sweep, Duration::ZERO, &[(405, 1), (22, 4), (23, 8)]) >= 95);
}

#[test]
fn a_run_that_finds_free_cores_keeps_them_and_is_not_begun_again() {
    let mut fleet = fleet(&[(1, 8)]);
    fleet.is_audited = |_| false;
    let sweep = fleet.submit(plan(&series("dense", 1)));
    fleet.finish(sweep);
    assert_eq!((fleet.starts.len(), fleet.ends[&Job::run(sweep, 0)].0), (1, 3));
}
