//! Why a trial cannot tell.

use seedbed_format::Rate;

use super::ruled_out::RuledOut;

/// Why a trial in which the stored failure did not happen shows no fix. It displays as a clause about the schedule.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Staleness {
    /// Nothing says how many runs would find the failure. This is the measurement, if there is one.
    #[error("{}", unmeasured(.0.as_ref()))]
    Unmeasured(Option<Rate>),
    /// This many decisions found no event. If nothing else is in doubt, fresh runs have ruled this much out.
    #[error("{}", unmatched(*.0, .1.as_deref()))]
    Unmatched(u32, Option<Box<RuledOut>>),
    /// The scenario may test less than it did, as this clause says.
    #[error("{0}")]
    Weakened(String),
    /// This failure may come in the place of the stored one.
    #[error("another failure may hide its own: {0}")]
    Hidden(String),
    /// This failure of another group is either the stored one after an edit, or another bug.
    #[error("seedbed cannot tell whether this is its failure after an edit, or another bug: {0}")]
    Alike(String),
    /// This failure has the stored one's check and cause, and may be what is left of its bug.
    #[error(
        "fresh runs still fail its check for the same cause. That may be its own bug or may hide its own, and seedbed cannot tell: {0}"
    )]
    Sibling(String),
    /// Fresh runs had too little occasion to fail, as this clause says.
    #[error("{0}")]
    Silenced(String),
    /// The build is of another kind than the failure's, as this clause says.
    #[error("{0}")]
    OtherBuild(String),
    /// An attempt hung, died or stopped early, for this reason.
    #[error("an attempt did not finish: {0}")]
    Unfinished(String),
    /// This check fails, but only with a fault that the test's exhaustive search does not place.
    #[error(
        "`{0}` fails under it but in no attempt of its search, so one of its faults may now fall outside the searched part"
    )]
    OutsideSearch(String),
}

fn unmatched(count: u32, ruled_out: Option<&RuledOut>) -> String {
    let although = ruled_out.map(|it| format!(", although the failure was {it}"));
    format!("{count} of its decisions found no event{}", although.unwrap_or_default())
}

fn unmeasured(rate: Option<&Rate>) -> String {
    match rate {
        Some(Rate { failures, runs, .. }) => {
            format!("the old build failed only {failures} of {runs} fresh runs, so passing runs show nothing")
        }
        None => "no build that has its failure has measured how often fresh runs find it".into(),
    }
}

impl Staleness {
    /// Whether an attempt failed or hung, which no pass of another build makes up for.
    pub fn shows_bug(&self) -> bool {
        matches!(self, Self::Hidden(_) | Self::Alike(_) | Self::Sibling(_) | Self::Unfinished(_))
    }

    /// What would let a trial tell.
    pub fn advice(&self) -> &'static str {
        match self {
            Self::Unmeasured(Some(_)) => {
                "Measure for longer with --effort, or find the failure in a smaller run."
            }
            Self::Unmeasured(None) => {
                "Measuring needs the failure's build in `builds/` beside its artifact, or `seedbed keep` while the code has the bug."
            }
            Self::Unmatched(..) | Self::OutsideSearch(_) => {
                "A fix that changes the conversation can be right: run the scenario over many seeds."
            }
            Self::Weakened(_) => {
                "Try the fix with the scenario as it was, or see that the edited one still fails without the fix."
            }
            Self::OtherBuild(_) => {
                "Compile the code as it was then. If that makes no difference to the bug, use `seedbed keep --confirm`, where --features or --build chooses another build."
            }
            Self::Hidden(_) => "Mend that failure first.",
            Self::Silenced(_) => "If a correct node no longer does that, use `seedbed keep --confirm`.",
            Self::Alike(_) | Self::Sibling(_) => {
                "Mend that failure, or list it as known and use `seedbed keep --confirm`."
            }
            Self::Unfinished(_) => "Mend that, or raise the limit that it met.",
        }
    }
}
