//! The data that seedbed stores and exchanges.
//!
//! Data flows one way: a [`Run`] is tried in an [`Attempt`], which has an [`Ending`]; that becomes
//! a trace and a [`Verdict`]. Every type here is encoded with postcard, so adding, removing or
//! reordering a field or variant changes a stored format.

mod attempt;
mod digest;
pub mod log;
pub mod protocol;
mod run;
pub mod schedule;
mod verdict;

pub use attempt::{
    Attempt, Checkpoint, Choices, Conclusion, Coverage, Ending, Failure, Location, Participant, Survey,
};
pub use digest::Digest;
pub use log::{EventId, NodeId};
pub use run::{Parameter, Run, Strategy};
pub use schedule::Schedule;
pub use seedbed_node::{Kind, Label, VirtualTime};
pub use verdict::{FailureSummary, Outcome, Shrunk, Verdict};
