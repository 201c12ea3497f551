//! What a build of release 0.4.0 or earlier can still do. A script stands in for it, and says what a real one said.

use std::fs;

use seedbed_format::{Digest, Trace};

use crate::fixture::Project;

const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../seedbed-format/tests/samples");
const TOO_OLD: &str = "0.4.0 or earlier, and can only replay";

/// Writes `old`, which gives the recorded answers of this version of the protocol, and returns its digest.
fn install_old_build(project: &Project, version: u32) -> Digest {
    let script = format!("#!/bin/sh\ncat '{SAMPLES}/answers-{version}.frames' &\ncat > /dev/null\n");
    fs::write(project.path("script"), &script).unwrap();
    project.sh("install script old").exits(0);
    Digest::of(script.as_bytes())
}

#[test]
fn an_old_build_is_refused_for_new_runs_and_for_other_builds_failures() {
    let project = Project::new();
    let file = project.catch("").1;
    for (version, scenario) in [(1, "duplicate"), (2, "canary")] {
        install_old_build(&project, version);
        fs::write(project.path("suite.toml"), format!("[[runs]]\nscenario = '{scenario}'\nseeds = 1"))
            .unwrap();
        for command in
            [format!("run {scenario}"), "sweep suite.toml".into(), format!("replay {file} --adapt")]
        {
            project.sh(&format!("seedbed {command} --build ./old")).exits(2).says(TOO_OLD);
        }
    }
}

#[test]
fn a_build_of_the_first_release_still_replays_its_failure() {
    let project = Project::new();
    let stored = Trace::read(format!("{SAMPLES}/fail.seedbed").as_ref()).unwrap();
    let trace = Trace { build: install_old_build(&project, 1), ..stored };
    fs::write(project.path("old.seedbed"), trace.encode()).unwrap();
    project.sh("seedbed replay old.seedbed --build ./old").exits(100).says("Reproduced");
}

#[test]
fn a_night_whose_build_is_old_leaves_a_new_group_undecided() {
    let project = Project::new();
    project.run("duplicate --strategy dense --seeds 0..300 --set fixed=true --out monday").exits(0);
    project.run("duplicate --strategy dense --seeds 0..300 --out tuesday").exits(100);
    let (new, old) = (Digest::of(&fs::read(project.path("build")).unwrap()), install_old_build(&project, 1));
    project.sh(&format!("cp old monday/builds/{old} && sed -i s/{new}/{old}/ monday/report.json")).exits(0);
    project.sh("SEEDBED_TRUST_BUILDS=1 seedbed compare monday tuesday").exits(106).says(TOO_OLD);
}
