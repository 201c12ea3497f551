//! Describing an attempt to an exhaustive search, as a [`Path`].
//!
//! The recorder only watches, so the attempt has the same log as any replay of its schedule. It cuts the run into
//! transitions, one for each event that falls due, and follows the set of pending events as each transition changes it.
//! It goes on after a searched part until what that part left open has happened. The rest of the run that is not
//! searched belongs wholly to the transition before it.
//!
//! Whatever else can differ between two runs must be noted as a gap, or the search would wrongly say that it is complete.

mod anchors;
mod deadlines;
mod faults;
mod horizon;
pub(crate) mod recorder;
mod sends;
mod transitions;

use anchors::Described;
