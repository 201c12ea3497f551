//! A `sometimes` is demanded wherever it stands, and runs check what the attribute has declared.

use seedbed::prelude::*;
use serde_json::json;

use crate::fixture::Project;
use crate::planted::{Asker, Flaw};

mod helpers {
    use super::*;

    pub fn note_restart(sim: &mut Sim<Asker>, has_restarted: bool) {
        if has_restarted {
            sim.sometimes("renamed", true);
        }
    }

    /// No attribute can see this name, as none can see those of another crate.
    pub fn note_unseen(sim: &mut Sim<Asker>) {
        const NAMES: [&str; 1] = ["unseen"];
        sim.sometimes(NAMES[0], true);
    }
}

use helpers::note_restart as note;

macro_rules! note_in_a_macro {
    ($sim:ident) => {
        $sim.sometimes("in a macro", true)
    };
}

#[seedbed::scenario]
fn hides_its_checks(sim: &mut Sim<Asker>) -> Outcome {
    let ada = sim.start("ada", Flaw::None);
    sim.run_for(secs(1))?;
    let is_down = !sim.view().is_up(ada);
    note(sim, is_down);
    if is_down {
        note_in_a_macro!(sim);
        Sim::sometimes(sim, "by its path", true);
    }
    Ok(())
}

#[seedbed::scenario(sometimes_if_reached = ["renamed"])]
fn shares_a_helper(sim: &mut Sim<Asker>) -> Outcome {
    sim.start("ada", Flaw::None);
    helpers::note_restart(sim, false);
    sim.sometimes(&format!("made up in seed {}", sim.seed()), true);
    Ok(())
}

#[test]
fn a_check_in_a_macro_or_behind_a_path_or_a_shared_helper_is_demanded_unless_it_is_waived() {
    let project = Project::new();
    let said = project.run("hides_its_checks --seeds 0..2").exits(100);
    assert_eq!(said.last("summary")["unmet"], json!(["by its path", "in a macro", "renamed"]));
    said.says(r#"`sometimes_if_reached = ["renamed"]`"#);
    project.run("shares_a_helper --seeds 0..2").exits(0);
}

#[seedbed::scenario]
fn reaches_an_undeclared_name(sim: &mut Sim<Asker>) -> Outcome {
    helpers::note_unseen(sim);
    Ok(())
}

#[seedbed::scenario(sometimes = ["unseen"])]
fn reaches_a_declared_name(sim: &mut Sim<Asker>) -> Outcome {
    helpers::note_unseen(sim);
    Ok(())
}

#[test]
fn a_run_that_reaches_an_undeclared_name_is_refused_with_the_edit_that_it_needs() {
    let project = Project::new();
    for strategy in ["guided", "exhaustive"] {
        let run = |scenario| project.run(&format!("{scenario} --seeds 0..2 --strategy {strategy}"));
        run("reaches_an_undeclared_name").exits(2).says(r#"Add `sometimes = ["unseen"]`"#);
        run("reaches_a_declared_name").exits(0);
    }
}
