//! Judging work that the end of its process has cut short, where running the other threads on has not acquitted it.
//!
//! The thread that ended it may have taken a loop's lock with it, or the loop itself. So the attempt is executed again with
//! [`hindsight`], as far as an earlier turn of that boot. There the boot is examined as if it had been killed, and that execution ends.

use std::cell::Cell;
use std::time::Duration;

use seedbed_format::NodeId;
use seedbed_kernel::Trial;

use super::hindsight::{self, Subject};
use super::state::seal_state;

/// A node, and the number of one of its boots.
type Boot = (NodeId, u32);

/// The kinds of subject. Those of locks are lower.
const WANTED: u64 = u64::MAX;
const ACQUITS: u64 = WANTED - 1;
const DOES_NOT: u64 = WANTED - 2;

seal_state! {
    static UNDER_WAY: Cell<Option<(Boot, Trial)>> = Cell::new(None);
}

fn subject(((node, boot), Trial { turn, absent, hold }): (Boot, Trial), kind: u64) -> Subject {
    [node.0.into(), boot.into(), kind, turn, absent.unwrap_or(0), hold.as_nanos() as u64]
}

fn result(trial: (Boot, Trial)) -> Option<bool> {
    let is_known = |kind| hindsight::watched().any(|known| known == subject(trial, kind));
    is_known(ACQUITS).then_some(true).or_else(|| is_known(DOES_NOT).then_some(false))
}

/// The first trial of this boot that has been asked for and not been made.
pub(super) fn first_wanted(boot: Boot) -> Option<Trial> {
    let wanted = hindsight::watched().filter_map(|known @ [.., turn, absent, hold]| {
        let trial =
            Trial { turn, absent: Some(absent).filter(|&it| it != 0), hold: Duration::from_nanos(hold) };
        (known == subject((boot, trial), WANTED) && result((boot, trial)).is_none()).then_some(trial)
    });
    wanted.min()
}

/// Says whether this trial begins. None does within another.
pub(super) fn begin(boot: Boot, trial: Trial) -> bool {
    UNDER_WAY.get().is_none() && UNDER_WAY.replace(Some((boot, trial))).is_none()
}

/// Ends the execution with the result of its trial.
pub(super) fn end(acquits: bool) -> ! {
    let trial = UNDER_WAY.get().expect("one has begun");
    hindsight::end_with(subject(trial, if acquits { ACQUITS } else { DOES_NOT }))
}

/// Whether one of these acquits. If that is not known yet, the attempt will be executed again, and the answer is discarded.
pub(super) fn any_acquits(boot: Boot, trials: &[Trial]) -> bool {
    let acquits = |&trial: &Trial| {
        let wanted = subject((boot, trial), WANTED);
        result((boot, trial)).unwrap_or_else(|| {
            hindsight::note_missed(wanted);
            // An execution that knew of it has not come by its turn.
            !hindsight::watched().any(|known| known == wanted)
        })
    };
    UNDER_WAY.get().is_none() && trials.iter().any(acquits)
}
