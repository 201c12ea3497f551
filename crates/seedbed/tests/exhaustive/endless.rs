//! What is due in centuries, or never, hides no order from a search.

use std::time::Duration;

use seedbed::prelude::*;
use seedbed::{Action, Links};
use seedbed_format::Ending;
use seedbed_runner::Search;

use crate::node::Act::*;
use crate::node::Command::Handle;
use crate::node::{Letter, Scribe, history, note, start};
use crate::{doctored_outcomes, outcomes, run, runner, searched, set};

const CENTURY: Duration = secs(100 * 365 * 86_400);

/// Two letters race to Cyd, after Dee, who has no part in that, has been given something endless.
#[seedbed::scenario(params(case = "", is_confined = false))]
fn race_beside(sim: &mut Sim<Scribe>) -> Outcome {
    sim.set_links(Links { latency: millis(10)..millis(40), ..Links::default() });
    let (ada, bob, cyd) =
        (start(sim, [('!', Send(2, 'a'))]), start(sim, [('!', Send(2, 'b'))]), start(sim, []));
    let far = (CENTURY * 3).as_millis() as u64;
    let dee = start(sim, [('n', Set(u64::MAX, 't')), ('f', Set(far, 't')), ('!', Send(0, 'd'))]);
    if sim.param("is_confined")? {
        sim.begin_searched_part();
    }
    sim.run_for(millis(5))?;
    let soon = sim.now() + millis(1);
    match sim.param::<String>("case")?.as_str() {
        "nothing" => {}
        "cut" => sim.partition(&[dee], &[ada]),
        "healed cut" => {
            sim.partition_one_way(&[dee], &[ada]);
            sim.heal();
        }
        "endless timer" => sim.command(dee, Handle('n')),
        "far timer" => sim.command(dee, Handle('f')),
        "endless pause" => sim.declare(soon, Action::Pause { node: dee, duration: Duration::MAX }),
        "far step" => sim.declare(soon + CENTURY * 3, Action::Pause { node: dee, duration: secs(1) }),
        "endless delay" => {
            sim.delay(packet!(Letter).from(dee), Duration::MAX);
            sim.command(dee, Handle('!'));
        }
        "far deadline" => {
            sim.command(bob, Handle('!'));
            sim.command(ada, Handle('!'));
            sim.wait(packet!(Letter).to(cyd).delivered()).within(CENTURY * 3)?;
        }
        "far end" => sim.run_for(CENTURY * 3)?,
        "far part" => {
            sim.run_for(CENTURY * 2)?;
            sim.partition(&[dee], &[ada]);
            sim.begin_searched_part();
        }
        other => unreachable!("{other} is no case"),
    }
    sim.command(ada, Handle('!'));
    sim.run_for(millis(5))?;
    sim.command(bob, Handle('!'));
    sim.run_for(secs(1))?;
    let history = history(sim, cyd)?;
    note(sim, &history[history.len() - 2..]);
    Ok(())
}

#[test]
fn a_search_goes_on_after_something_that_is_never_due() {
    let cases = [
        "cut",
        "healed cut",
        "endless timer",
        "far timer",
        "endless pause",
        "far step",
        "endless delay",
        "far deadline",
    ];
    for (case, is_confined) in cases.into_iter().flat_map(|case| [(case, "false"), (case, "true")]) {
        let found = searched("race_beside", &[("case", case), ("is_confined", is_confined)]);
        assert!(found.is_superset(&set(&["ab", "ba"])), "{case}: {found:?}");
    }
}

#[test]
fn a_search_of_centuries_is_not_complete() {
    for case in ["far end", "far part"] {
        let (_, summary) = outcomes(&mut runner(), Search::new(run("race_beside", &[("case", case)])));
        assert!(summary.gaps.iter().any(|gap| gap.contains("146 years")), "{case}: {summary}");
    }
}

#[test]
fn a_search_that_has_ruled_out_every_order_is_not_complete() {
    fn leave_no_time(ending: &mut Ending) {
        let created =
            ending.path.iter_mut().flat_map(|path| &mut path.transitions).flat_map(|each| &mut each.created);
        created.for_each(|event| (event.earliest, event.latest) = (secs(2), Some(secs(1))));
    }
    let search = Search::new(run("race_beside", &[("case", "nothing")]));
    let (_, summary) = doctored_outcomes(&mut runner(), search, leave_no_time);
    assert!(summary.gaps.iter().any(|gap| gap.contains("the end of the run")), "{summary}");
}
