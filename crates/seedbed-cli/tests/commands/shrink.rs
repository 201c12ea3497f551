//! What shrinking may do to a schedule.

use std::net::SocketAddr;

use seedbed::prelude::*;
use seedbed_format::schedule::{Decision, Step, Trigger};
use seedbed_format::{Trace, VirtualTime, Which};

use crate::fixture::Project;
use crate::planted::{self, Flaw};
use crate::trials::adapt;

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

kinds! { Note }

/// Needs one replica's ack. Unless it is fixed, it miscounts once one beat has been copied and another lost.
#[derive(Default)]
struct Writer {
    is_fixed: bool,
    has_ack: bool,
    has_copy: bool,
    beats: u8,
}

impl Node for Writer {
    type Config = bool;
    type Command = (Vec<SocketAddr>, u8);
    type Event = bool;

    fn boot(&is_fixed: &bool, _: &mut Context<bool>) -> Self {
        Self { is_fixed, ..Self::default() }
    }

    fn on_command(&mut self, cx: &mut Context<bool>, (peers, byte): Self::Command) {
        peers.into_iter().for_each(|to| cx.send(to, &[byte], Note));
    }

    fn on_datagram(&mut self, cx: &mut Context<bool>, from: SocketAddr, payload: &[u8]) {
        match payload[0] {
            b'P' => cx.send(from, b"A", Note),
            b'A' => self.has_ack = true,
            b'?' => cx.emit(&(!self.has_ack || (!self.is_fixed && self.has_copy && self.beats != 63))),
            beat => {
                self.has_copy |= self.beats & 1 << beat != 0;
                self.beats |= 1 << beat;
            }
        }
    }
}

#[seedbed::scenario(faults = [duplicate, drop], params(fixed = false))]
fn writes_to_replicas(sim: &mut Sim<Writer>) -> Outcome {
    let is_fixed = sim.param("fixed")?;
    let (client, leader) = (sim.start("client", is_fixed), sim.start("leader", is_fixed));
    let replicas = sim.start_many(30, is_fixed);
    sim.never("a write has no ack", event!(true)).over(..);
    sim.run_for(secs(3))?;
    let to = sim.view().address(client);
    sim.command(client, (replicas.iter().map(|&replica| sim.view().address(replica)).collect(), b'P'));
    for beat in 0..6 {
        sim.run_for(millis(100))?;
        sim.command(leader, (vec![to], beat));
    }
    sim.run_for(millis(1100))?;
    sim.command(leader, (vec![to], b'?'));
    sim.run_for(secs(1))
}

#[test]
fn shrinking_further_keeps_the_bug_of_a_schedule_that_has_lost_its_crowd() {
    let project = Project::new();
    let verdicts = project.run("writes_to_replicas --strategy dense --seeds 0..14").exits(100).all("verdict");
    for file in verdicts.iter().filter_map(|verdict| verdict["artifact"].as_str()) {
        project.sh(&format!("seedbed shrink {file} --for 2s")).exits(0);
        adapt(&project, file, "fixed=true").exits(0);
    }
}

/// Any attempt that does not fail runs out of memory.
#[seedbed::scenario(faults = [duplicate, delay])]
fn fails_or_dies(sim: &mut Sim<planted::Asker>) -> Outcome {
    planted::ask(sim, Flaw::CountsDuplicates, true, 1)?;
    std::hint::black_box(vec![1u8; 200 << 20]);
    Ok(())
}

#[test]
fn shrinking_says_if_its_attempts_died() {
    let project = Project::new();
    let said = project.run("fails_or_dies --strategy dense --seeds 0..300 --fail-fast --memory-limit 64");
    let file = said.all("verdict").iter().find_map(|it| Some(it["artifact"].as_str()?.to_owned())).unwrap();
    let story = project.sh(&format!("seedbed replay --build ./build --shrunk {file}"));
    story.says("Shrinking stopped early").says("could not finish: needed more than 64 MiB of memory");
}
