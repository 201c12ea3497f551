//! An upgrade gives a node the new image's files, and lets it tell that they are new.

use seedbed::prelude::*;
use seedbed_exec::Lines;

use crate::faults::ask;
use crate::fixture::{run, runner};
use crate::{program, tell};

fn upgrade(sim: &mut Sim<Lines>, node: NodeId, image: &str) {
    sim.offer_upgrade(node, program(image));
    sim.upgrade(node);
}

#[seedbed::test(seeds = 1)]
fn a_file_takes_the_place_of_a_directory_and_back(sim: &mut Sim<Lines>) -> Outcome {
    let ada = sim.start("ada", program("with-directory"));
    tell(sim, ada, "date")?;
    for (image, path) in [("with-file", "/app/source"), ("with-directory", "/app/source/c/cases.c")] {
        upgrade(sim, ada, image);
        tell(sim, ada, "date")?;
        assert!(sim.read_file(ada, path).is_some(), "{path}");
    }
    Ok(())
}

#[seedbed::test(seeds = 1)]
fn a_files_time_changes_only_when_it_is_replaced(sim: &mut Sim<Lines>) -> Outcome {
    let ada = sim.start("ada", program("c"));
    let first = ask(sim, ada, "modified /bin/program")?;
    sim.restart(ada);
    assert_eq!(ask(sim, ada, "modified /bin/program")?, first);
    upgrade(sim, ada, "static-c");
    assert_ne!(ask(sim, ada, "modified /bin/program")?, first);

    let mut time_of = |text: &str| {
        sim.crash(ada);
        sim.run_for(secs(1))?;
        sim.write_file(ada, "/etc/node", text);
        sim.restart(ada);
        ask(sim, ada, "modified /etc/node")
    };
    assert!(time_of("one")? < time_of("two")?);
    Ok(())
}

#[seedbed::scenario(params(own = "/app/source", image = "with-directory"))]
fn upgrade_over_own_file(sim: &mut Sim<Lines>) -> Outcome {
    let (own, image): (String, String) = (sim.param("own")?, sim.param("image")?);
    let ada = sim.start_with("ada", program("c"), seedbed::Setup::new().file(&own, "own"));
    tell(sim, ada, "date")?;
    upgrade(sim, ada, &image);
    tell(sim, ada, "date")
}

#[test]
fn an_own_file_in_the_way_of_an_image_is_named() {
    for (own, image) in [("/app/source", "with-directory"), ("/app/source/own", "with-file")] {
        let run = run("upgrade_over_own_file", &[("own", own), ("image", image)]);
        let failures = runner().run(&run).unwrap().verdict.failures;
        assert!(failures[0].message.contains("/app/source is a directory in only one"), "{failures:?}");
    }
}
