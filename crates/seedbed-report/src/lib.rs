//! Renders failures and sweeps for people and tools.
//!
//! A [`Tally`] is fed verdict by verdict and decides the exit [`Status`]. With the `cli` feature, a
//! `Reporter` wraps one and does all the printing and writing that a command needs.
//!
//! Names, messages and events are the user's text. Every renderer here keeps them as text: they
//! cannot become markup, terminal codes or shell syntax.

#![forbid(unsafe_code)]

#[cfg(feature = "cli")]
mod by_seed;
#[cfg(feature = "cli")]
mod capture;
mod causes;
mod closing;
#[cfg(feature = "cli")]
mod comparison;
#[cfg(feature = "cli")]
mod file_names;
#[cfg(feature = "cli")]
mod files;
#[cfg(feature = "cli")]
pub mod json;
#[cfg(feature = "cli")]
mod measurements;
#[cfg(feature = "cli")]
mod odds;
#[cfg(feature = "cli")]
mod progress;
#[cfg(feature = "cli")]
mod record;
#[cfg(feature = "cli")]
mod reporter;
mod routine;
mod status;
mod story;
#[cfg(feature = "cli")]
mod streams;
mod tally;
mod text;
#[cfg_attr(not(feature = "cli"), expect(dead_code, reason = "only commands judge tolerances"))]
mod tolerance;
#[cfg_attr(not(feature = "cli"), expect(dead_code, reason = "only commands have twin runs"))]
mod twin;
#[cfg(feature = "cli")]
pub mod view;
mod wording;

#[cfg(feature = "cli")]
pub use by_seed::BySeed;
#[cfg(feature = "cli")]
pub use capture::Capture;
#[cfg(feature = "cli")]
pub use comparison::{ComparedGroup, Comparison, EarlierGroup, Search, SweepFolder, Trial};
#[cfg(feature = "cli")]
pub use measurements::{ComparedMeasurement, Distribution};
#[cfg(feature = "cli")]
pub use odds::ToldOdds;
#[cfg(feature = "cli")]
pub use progress::say;
#[cfg(feature = "cli")]
pub use record::{GroupRecord, Subject, SweepRecord};
#[cfg(feature = "cli")]
pub use reporter::{Output, Reporter};
pub use seedbed_format::protocol::without_ci_commands;
pub use status::Status;
pub use story::{difference, explanation, parting, story};
#[cfg(feature = "cli")]
pub use streams::{lend_room_to_output, stop_waiting_for_readers};
pub use tally::{
    Audits, FailingRun, GroupExample, Objection, ObjectionKind, Saved, Tally, Totals, UnreachedEnd,
};
pub use text::{printable, shell_word};
pub use tolerance::JudgedTolerance;
pub use twin::FoundChange;
pub use wording::Names;
