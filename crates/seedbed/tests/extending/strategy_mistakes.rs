//! A mistake in a user's strategy is an error that names the strategy, and never a verdict on the nodes.

use crate::strategy_runs::{run, runner};
use seedbed::strategy::{Fate, Move, Outgoing, RunView};
use seedbed::{Dice, Strategy};

struct DropsOnWake;

impl Strategy for DropsOnWake {
    fn on_wake(&mut self, _: &dyn RunView, moves: &mut Vec<Move>) {
        moves.push(Move::Fate(Fate::Drop));
    }
}

#[seedbed::strategy]
fn drops_on_wake(_: Dice) -> impl Strategy {
    DropsOnWake
}

struct Panics;

impl Strategy for Panics {
    fn on_send(&mut self, _: &Outgoing, _: &dyn RunView, _: &mut Vec<Move>) {
        panic!("out of ideas");
    }
}

#[seedbed::strategy]
fn panics(_: Dice) -> impl Strategy {
    Panics
}

#[test]
fn each_mistake_is_named() {
    let mut runner = runner();
    for (strategy, expected) in [
        ("drops_on_wake", "the strategy `drops_on_wake` gave a fate outside `on_send`"),
        ("panics", "the strategy `panics` panicked: out of ideas"),
        ("missing", "the build has no strategy `missing`"),
    ] {
        let error = runner.run(&run(strategy, 0)).map(drop).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
