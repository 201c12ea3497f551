//! A fix is confirmed over the ranges from which its failure's run drew.

use std::fs;

use seedbed::prelude::*;

use crate::fixture::Project;
use crate::known::budget::{Peer, beat};
use crate::trials::{RED, adapt, keep, set_in};

/// A lost beat is mishandled by a server with at least `unmended` clients.
#[seedbed::scenario(faults = [drop], params(clients = 1, unmended = 0))]
fn half_mended(sim: &mut Sim<Peer>) -> Outcome {
    let (clients, unmended) = (sim.param("clients")?, sim.param::<usize>("unmended")?);
    beat(sim, &format!("stale:loss:{unmended}:0"), clients, 2)
}

#[test]
fn a_fix_for_only_the_values_that_one_run_drew_does_not_pass() {
    let project = Project::new();
    let suite =
        "[[runs]]\nscenario = 'half_mended'\nseeds = 12\nstrategy = 'dense'\nset = { clients = '1..=12' }";
    fs::write(project.path("suite.toml"), suite).unwrap();
    let files = ["run --suite", "sweep"].map(|command| {
        let verdicts = project
            .sh(&format!("seedbed {command} suite.toml --build ./build --json"))
            .exits(100)
            .all("verdict");
        let failed = verdicts.iter().filter(|it| it["outcome"] == "fail");
        let clients =
            |it: &serde_json::Value| it["params"]["clients"].as_str().unwrap().parse::<u32>().unwrap();
        let least = failed.min_by_key(|it| (clients(it), it["run"].as_u64())).unwrap();
        assert!(clients(least) < 8, "{least}");
        least["artifact"].as_str().unwrap().to_owned()
    });
    assert_eq!(files[0], files[1]);
    let file = &files[0];

    adapt(&project, file, "unmended=13").exits(0);
    adapt(&project, file, "unmended=8").exits(100);
    project.sh(&format!("seedbed replay {file} --bisect --build ./build --set unmended=8")).exits(1);
    // A value that the user gives takes the place of its range.
    assert_ne!(adapt(&project, file, "unmended=10 --set clients=9").status, 100);

    let kept = keep(&project, file);
    for (unmended, status) in [("8", RED), ("13", 0)] {
        set_in(&kept, "unmended", unmended);
        project.test_at("", "ranges::kept_regressions_of_half_mended").exits(status);
    }
}
