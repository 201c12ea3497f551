//! What shrinking may do to a schedule.

use seedbed::secs;
use seedbed_format::schedule::{Decision, Step, Trigger};
use seedbed_format::{Trace, VirtualTime, Which};

use crate::fixture::Project;

/// When the first step comes in the original and in the shrunk schedule of each failure of `truce`.
fn first_steps(arguments: &str) -> Vec<[VirtualTime; 2]> {
    let project = Project::new();
    let verdicts = project.run(&format!("truce --seeds 0..4 {arguments}")).exits(100).all("verdict");
    let first_steps = |artifact: &str| {
        let trace = Trace::read(&project.path(artifact)).unwrap();
        [Which::Original, Which::Shrunk].map(|which| {
            match trace.artifact().unwrap().get(which).schedule.whole().unwrap().decisions[0] {
                Decision::Step(Step { when: Trigger::At(at), .. }) => at,
                ref other => panic!("{other:?} has no time"),
            }
        })
    };
    verdicts.iter().filter_map(|verdict| verdict["artifact"].as_str()).map(first_steps).collect()
}

#[test]
fn a_fault_moves_earlier_only_as_far_as_the_scenario_allows_it() {
    let (allowed, times) = (VirtualTime::ZERO + secs(10), first_steps("--strategy plain"));
    assert!(times.iter().all(|&[_, shrunk]| shrunk >= allowed), "{times:?}");
    assert!(times.iter().any(|&[original, shrunk]| shrunk < original), "{times:?}");
}

#[test]
fn a_declared_fault_that_is_never_allowed_keeps_its_time() {
    assert_eq!(first_steps("--set declares=true"), [[VirtualTime::ZERO + secs(15); 2]; 4]);
}

#[test]
fn a_missed_wait_loses_its_crowd_only_if_the_faults_had_stopped_and_any_workload_will_do() {
    let project = Project::new();
    let (said, file) = project.fail("lost_in_a_crowd");
    assert_eq!(said.last("verdict")["shrunk"], serde_json::json!({"nodes": 1, "decisions": 1}));
    project.sh(&format!("seedbed replay {file} --shrunk --adapt --build ./build --set bug=false")).exits(0);
    assert_eq!(project.fail("lost_in_a_crowd --set calm=false").0.last("verdict")["shrunk"]["nodes"], 8);
    let said = project.fail("lost_in_a_crowd --set any_workload=false").0.says("`sim.allow_any_workload()`");
    assert_eq!(said.last("verdict")["shrunk"]["nodes"], 8);
}
