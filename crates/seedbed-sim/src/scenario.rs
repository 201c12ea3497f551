//! A scenario as a value, and the entry point that plays one attempt of it.

use crate::faults::Faults;
use crate::host::{Host, panic_message};
use crate::panics;
use crate::sim::handle::{Outcome, Sim};
use crate::sim::wait_names::WrittenWait;
use crate::strategy::custom::StrategyError;
use seedbed_format::{Attempt, Choices, Ending, Failure, Location, Parameter, Strategy};
use seedbed_machine::process::Launch;
use std::mem::ManuallyDrop;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// A function that starts nodes, acts, waits and checks.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// What commands and suites call it.
    pub name: &'static str,
    /// Its parameters and their defaults.
    pub parameters: fn() -> Vec<Parameter>,
    /// The faults that are allowed until it says otherwise.
    pub faults: Faults,
    /// Calls [`Stage::play`] with the scenario's function, which fixes the type of node.
    pub body: fn(Stage<'_>) -> Ending,
}

/// An attempt that is about to begin.
pub struct Stage<'a> {
    pub(crate) scenario: &'a Scenario,
    pub(crate) attempt: &'a Attempt,
    pub(crate) host: Box<dyn Host>,
    pub(crate) waits: &'static [WrittenWait],
    pub(crate) source: u64,
}

impl Stage<'_> {
    /// Says which unnamed waits the scenario's function has.
    #[doc(hidden)]
    #[must_use]
    pub fn with_waits(self, waits: &'static [WrittenWait]) -> Self {
        Self { waits, ..self }
    }

    /// Gives the hash of the scenario's source.
    #[doc(hidden)]
    #[must_use]
    pub fn with_source(self, source: u64) -> Self {
        Self { source, ..self }
    }

    /// Plays the attempt to its end.
    ///
    /// The simulation is leaked, not dropped: a node that failed may be in no state to be dropped,
    /// and an attempt's process ends with it.
    pub fn play<L: Launch>(self, script: impl FnOnce(&mut Sim<L>) -> Outcome) -> Ending {
        self.play_expecting(&[], script)
    }

    /// Like [`play`](Self::play), given further names of [`sometimes`](Sim::sometimes) checks. One that no run
    /// reaches then counts as unmet.
    pub fn play_expecting<L: Launch>(
        self,
        sometimes: &[&str],
        script: impl FnOnce(&mut Sim<L>) -> Outcome,
    ) -> Ending {
        self.play_declaring(sometimes, &[], script)
    }

    /// The same, but no run needs to reach the `waived` ones.
    #[doc(hidden)]
    pub fn play_declaring<L: Launch>(
        self,
        demanded: &[&str],
        waived: &[&str],
        script: impl FnOnce(&mut Sim<L>) -> Outcome,
    ) -> Ending {
        let (scenario, faults) = (self.scenario.name, self.scenario.faults);
        let mut sim = ManuallyDrop::new(Sim::new(self));
        let played = catch_unwind(AssertUnwindSafe(|| {
            sim.use_scenarios_heap(true);
            sim.note_call(None, || format!("allow({faults:?})"));
            let outcome = sim.proceed().and_then(|()| script(&mut sim));
            sim.note_call(None, || "return".into());
            sim.use_scenarios_heap(false);
            _ = outcome.and_then(|()| sim.finish());
            sim.outlast_scenario()
        }));
        // A panic may have left it in use.
        sim.use_scenarios_heap(false);
        // A `Stopped` is only a signal: whatever made it has stored the conclusion already.
        if let Some(StrategyError(reason)) = played.as_ref().err().and_then(|panic| panic.downcast_ref()) {
            sim.reject(reason);
        } else if let Err(panic) = played {
            let message = panic_message(&*panic);
            let (reader, cause) = sim.world.misreader.take().unzip();
            // That message begins with a node's name, which no cause may have.
            let text = cause.unwrap_or(&message);
            let (location, code) = sim.world.host.latest_panic().unzip();
            let location = reader.map(Location::from).or(location);
            let code = code.as_deref().unwrap_or(&panics::Unknown);
            let text = &text.to_owned();
            let mut failure = Failure {
                check: Failure::SCENARIO_COMPLETES.into(),
                cause: panics::of_scenario(text, location.as_ref(), code),
                circumstances: Vec::new(),
                subject: None,
                message,
                nodes: Vec::new(),
                location: location.clone().map(|at| code.own_line(at)),
            };
            panics::sites::add_panic(&mut failure, location.as_ref(), text, code);
            sim.world.run_out_before_failure();
            sim.world.fail_for_good(failure);
        }
        sim.world.judge_stuck_nodes();
        let mut ending = sim.ending();
        sim.settle_goals(&mut ending.coverage, scenario, demanded, waived);
        ending.coverage.shorten_sometimes();
        ending
    }
}

/// Plays one attempt of a scenario.
pub fn execute(scenario: &Scenario, attempt: &Attempt, host: Box<dyn Host>) -> Ending {
    if attempt.run.strategy == Strategy::Exhaustive && attempt.choices == Choices::Strategy {
        // A search has many attempts, and its first stands for the run wherever one log is wanted.
        let Attempt { choices, horizon, .. } = Attempt::of_search(attempt.run.clone(), Vec::new());
        return execute(scenario, &Attempt { choices, horizon, ..attempt.clone() }, host);
    }
    let mut ending = (scenario.body)(Stage { scenario, attempt, host, waits: &[], source: 0 });
    // A user's strategy decides what fresh runs try, so it is part of the test.
    if let (Some(script), Strategy::Custom(name)) = (&mut ending.script, attempt.run.strategy) {
        let registered = crate::strategy::CUSTOM_STRATEGIES.iter().filter(|it| it.name == name.as_str());
        script.parts.extend(
            registered.map(|it| (format!("{}`{name}`", seedbed_format::Script::STRATEGY_PART), it.source)),
        );
    }
    ending
}
