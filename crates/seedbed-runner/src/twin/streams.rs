//! Executes two attempts side by side, and compares their deeds as they come. Neither log is ever held whole.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;
use std::time::Duration;

use seedbed_format::log::Filter;
use seedbed_format::protocol::Version;
use seedbed_format::{Attempt, Choices, Conclusion, Ending, Run, Twins, Until, VirtualTime};

use super::instants::{Moments, Piece, WINDOW_BYTES};
use super::parting::{Differing, Parting};
use crate::error::Error;
use crate::runner::Runner;

/// How many batches of deeds one attempt may be ahead. It then waits, which does not count against its limits.
const BATCHES_AHEAD: usize = 8;
/// How many times its limit an attempt may compute besides, since it describes all that its nodes do.
const SLOWDOWN: u32 = 9;

/// Two attempts that have been compared to their ends, whatever their conclusions. The old build's comes first.
pub(super) struct Compared {
    pub parting: Parting,
    pub endings: [Ending; 2],
}

/// Both go on past any failures.
pub(super) fn side_by_side(
    [old, new]: [&mut Runner; 2],
    attempts: [&Attempt; 2],
    on_leaves: &mut dyn FnMut(Differing<'_>),
) -> Result<Compared, Error> {
    let ((to_old, of_old), (to_new, of_new)) = (sync_channel(BATCHES_AHEAD), sync_channel(BATCHES_AHEAD));
    thread::scope(|scope| {
        let old = scope.spawn(move || old.stream(attempts[0], &to_old));
        let new = scope.spawn(move || new.stream(attempts[1], &to_new));
        let parting = Parting::of(Moments::new([of_old, of_new], WINDOW_BYTES), Twins::LISTED_MAX, on_leaves);
        let [old, new] =
            [old, new].map(|it| it.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        // An attempt's own error says better why its log broke off.
        Ok(Compared { endings: [old.map_err(in_old_build)?, new?], parting: parting? })
    })
}

impl Runner {
    /// Builds before 0.7.0 have no labels to give either.
    pub(super) fn has_deeds(&self) -> bool {
        self.version() > Version::Fourth
    }

    fn stream(&mut self, attempt: &Attempt, to: &SyncSender<Piece>) -> Result<Ending, Error> {
        let log = Some(Filter { indices: 0..0, deeds: true, ..Filter::default() });
        let attempt = Attempt { log, until: Until::End, ..attempt.clone() };
        let extra_cpu = self.time_limit(&attempt.run.scenario).saturating_mul(SLOWDOWN);
        let usual = std::mem::replace(&mut self.extra_cpu, extra_cpu);
        // A comparison that has stopped listening has its own error.
        let ending = self.execute_for_deeds(&attempt, &mut |deeds| _ = to.send(Piece::Deeds(deeds)));
        self.extra_cpu = usual;
        let ending = ending?;
        let has_given_up = matches!(ending.conclusion, Conclusion::Unfinished(_));
        _ = to.send(Piece::End(if has_given_up { VirtualTime::NEVER } else { ending.time }));
        Ok(ending)
    }
}

/// The attempt that takes the decisions of `ending`.
pub(super) fn replay_of(run: &Run, ending: &Ending) -> Attempt {
    let choices = ending.schedule.clone().map_or(Choices::Strategy, Choices::Recorded);
    Attempt { horizon: ending.horizon(), ..Attempt::new(run.clone(), choices) }
}

/// Whether an error says nothing of the run: it was cancelled, or a build could not be used here.
pub(super) fn is_outside_the_run(error: &Error) -> bool {
    matches!(
        error,
        Error::Cancelled
            | Error::Protocol(..)
            | Error::Unstartable(..)
            | Error::Unusable(..)
            | Error::Replaced(_)
    )
}

pub(super) fn in_old_build(error: Error) -> Error {
    match error {
        Error::Unfinished(mut why) => {
            why.text = format!("on the last good build, {}", why.text);
            Error::Unfinished(why)
        }
        error if is_outside_the_run(&error) => error,
        other => Error::Input(format!("on the last good build: {other}")),
    }
}

/// When an attempt is to give up, if all that happens at `time` is wanted.
pub(super) fn just_after(time: VirtualTime) -> VirtualTime {
    time + Duration::from_nanos(1)
}
