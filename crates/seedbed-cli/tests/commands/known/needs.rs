//! Two bugs of one window. One needs no fault and shows late, and the other shows at once after a restart.

use std::fs;
use std::net::SocketAddr;

use seedbed::Action;
use seedbed::prelude::*;
use seedbed_format::Trace;

use super::listing;
use crate::fixture::Project;

struct Store(String);

impl Node for Store {
    type Config = String;
    type Command = ();
    type Event = String;

    fn boot(bugs: &String, cx: &mut Context<String>) -> Self {
        if cx.read("record").is_some() && bugs.contains("forgets") {
            cx.emit(&"lost by a restart".into());
        }
        cx.write("record", b"1");
        cx.sync(0);
        cx.set_timer(secs(4), 0);
        Self(bugs.clone())
    }

    fn on_datagram(&mut self, _: &mut Context<String>, _: SocketAddr, _: &[u8]) {}

    fn on_timer(&mut self, cx: &mut Context<String>, _: u64) {
        if self.0.contains("expires") {
            cx.emit(&"expired too soon".into());
        }
    }
}

#[seedbed::scenario(faults = [restart], params(bugs = "", declares = false))]
fn keeps_record(sim: &mut Sim<Store>) -> Outcome {
    let bugs: String = sim.param("bugs")?;
    let node = sim.start("ada", bugs);
    if sim.param("declares")? {
        let restart = Action::Restart { node, downtime: Some(millis(1)), wiped: false, moved: false };
        sim.declare(sim.now() + secs(1), restart);
    }
    sim.never("the record is lost", event!(_)).over(..secs(20));
    sim.run_for(secs(5))?;
    sim.calm();
    Ok(())
}

/// A project whose tests list the bug that needs no fault.
fn with_one_known() -> (Project, &'static str) {
    let (project, list) = (Project::new(), "seedbed-regressions/commands/known.toml");
    let old = project.run("keeps_record --seeds 1 --set bugs=expires").exits(100);
    project.sh("mkdir -p seedbed-regressions/commands").exits(0);
    fs::write(project.path(list), listing(&old, "scenario = 'keeps_record'")).unwrap();
    (project, list)
}

#[test]
fn a_failure_that_needs_a_restart_does_not_shrink_into_a_known_one_that_needs_nothing() {
    let (project, list) = with_one_known();
    for declares in [false, true] {
        let night = |bugs| {
            format!("keeps_record --seeds 8 --known {list} --set declares={declares} --set bugs={bugs}")
        };
        project.run(&night("expires")).exits(0);
        project.run(&night("expires,forgets")).exits(100).says("after a restart");
    }
}

#[test]
fn a_bug_that_needs_nothing_is_not_a_stored_one_that_needs_a_restart() {
    let (project, _) = with_one_known();
    let group = project.run("keeps_record --seeds 8 --set bugs=forgets").exits(100).last("group");
    let kept = project.sh(&format!("seedbed keep {} --json", group["artifact"])).exits(0).last("kept");
    let kept = kept["path"].as_str().unwrap();
    for (bugs, has_it) in [("expires", 0), ("expires,forgets", 1)] {
        project
            .sh(&format!("seedbed replay {kept} --bisect --build ./build --set bugs={bugs}"))
            .exits(has_it);
        let mut trace = Trace::read(kept.as_ref()).unwrap();
        trace.run.parameters.insert("bugs".into(), bugs.into());
        fs::write(kept, trace.encode()).unwrap();
        project.test_at("", "known::needs::kept_regressions_of_keeps_record").exits(101 * has_it);
    }
}
