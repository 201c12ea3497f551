//! Making the strategy that an attempt asks for.

use seedbed_format::{Branch, Choices, Run, Strategy as StrategyName};

use super::custom::StrategyError;
use super::dialled::Dialled;
use super::hazards::WithHazards;
use super::interface::Strategy;
use super::stalls::{Aiming, WithStalls};
use super::streams::WithStreamFaults;
use super::{custom, guided, pct, random, recorded, sketched};
use crate::dice::Dice;

/// The strategy of an attempt.
pub(crate) fn of(run: &Run, choices: &Choices) -> Result<Box<dyn Strategy>, StrategyError> {
    let dice = Dice::new(run.seed, "strategy");
    let dice = match choices {
        Choices::Recorded(schedule) | Choices::Branched(Branch { schedule, .. }) => {
            return Ok(Box::new(recorded::Recorded::new(schedule)));
        }
        Choices::Sketched(sketch) => return Ok(Box::new(sketched::Sketched::new(sketch))),
        Choices::Strategy => dice,
        Choices::Search { salt, .. } => dice.fork(*salt),
    };
    named(run, dice)
}

/// The strategy with which a branch goes on once it has left its schedule.
///
/// That schedule may be a branch's of the same seed. The same dice would then give new steps the ids of steps that it has.
pub(crate) fn of_branch(run: &Run, branch: &Branch) -> Result<Box<dyn Strategy>, StrategyError> {
    let stem = *branch.schedule.digest().0.first_chunk().expect("a digest has 32 bytes");
    named(run, Dice::new(run.seed, "branch").fork(branch.seed).fork(u64::from_le_bytes(stem)))
}

fn named(run: &Run, dice: Dice) -> Result<Box<dyn Strategy>, StrategyError> {
    Ok(match run.strategy {
        StrategyName::Plain => {
            built_in(random::Random::new(random::PLAIN, dice.clone()), &dice, Aiming::Blind)
        }
        StrategyName::Dense => {
            built_in(random::Random::new(random::DENSE, dice.clone()), &dice, Aiming::Blind)
        }
        StrategyName::Pct => built_in(pct::Pct::new(dice.clone()), &dice, Aiming::Blind),
        StrategyName::Guided => built_in(guided::Guided::new(dice.clone()), &dice, Aiming::Aimed),
        // A search follows schedules. It comes here only when the shrinker looks for a failure afresh.
        StrategyName::Exhaustive => idle(),
        StrategyName::Custom(name) => Box::new(custom::Custom::new(&name, dice)?),
    })
}

/// Adds the faults that all built-in strategies choose with the same code.
fn built_in(strategy: impl Strategy + 'static, dice: &Dice, aiming: Aiming) -> Box<dyn Strategy> {
    let strategy = WithStreamFaults::new(WithHazards::new(strategy, dice), dice, aiming);
    Box::new(Dialled::new(WithStalls::new(strategy, dice, aiming), dice))
}

/// A strategy that decides nothing.
pub(crate) fn idle() -> Box<dyn Strategy> {
    struct Idle;
    impl Strategy for Idle {}
    Box::new(Idle)
}
