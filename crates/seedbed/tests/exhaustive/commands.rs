//! A search tries every place of a command within its span, and respects links and spared datagrams.

use seedbed::LinkQuality;
use seedbed::prelude::*;

use crate::coverage::letters;
use crate::node::{Command, Letter, Scribe, history, note};
use crate::searched;

#[seedbed::scenario(params(from = 0, to = 0, latency = 0, spared = false))]
fn a_command_among_letters(sim: &mut Sim<Scribe>) -> Outcome {
    let (ada, bob) = letters(sim, "ab");
    let (span, latency) = (millis(sim.param("from")?)..millis(sim.param("to")?), sim.param("latency")?);
    if latency > 0 {
        sim.set_link(
            &[ada],
            &[bob],
            LinkQuality { latency: millis(latency)..millis(2 * latency), loss: 0.0 },
        );
    }
    if sim.param("spared")? {
        sim.allow(Faults::DROP);
        sim.spare(packet!(Letter), Faults::DROP);
    }
    sim.command(ada, Command::Handle('!'));
    sim.command_within(bob, Command::Handle('c'), span);
    sim.run_for(secs(1))?;
    let history = history(sim, bob)?;
    note(sim, &history);
    Ok(())
}

/// The letters take 10 to 60 ms unless their link has a latency of its own.
#[test]
fn a_command_takes_every_place_that_its_span_allows() {
    for (parameters, expected) in [
        (&[("to", "100")][..], &["abc", "acb", "cab"][..]),
        (&[("to", "10")], &["cab"]),
        (&[("from", "61"), ("to", "100")], &["abc"]),
        (&[("from", "61"), ("to", "100"), ("latency", "70")], &["abc", "acb", "cab"]),
        (&[("to", "100"), ("latency", "100")], &["cab"]),
        (&[("to", "10"), ("spared", "true")], &["cab"]),
    ] {
        let found = searched("a_command_among_letters", parameters);
        assert_eq!(Vec::from_iter(found), expected, "{parameters:?}");
    }
}
