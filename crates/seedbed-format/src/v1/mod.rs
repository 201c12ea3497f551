//! Version 1 of the formats, which stored every record in postcard. The types here are frozen.
//!
//! A version 1 value is migrated by writing it in the [`tagged`] encoding and reading that as today's type, whose
//! newer fields take their defaults. A request for a version 1 build goes the other way, and is refused if it has a
//! field or a variant that version 1 lacks. So a type can grow without any change to this module.

mod convert;
mod log;
pub(crate) mod protocol;
mod records;
mod schedule;

use crate::encoding::{Malformed, compact};
use crate::trace::Trace;
use crate::verdict::Verdict;
use convert::convert;

/// Reads the body of a version 1 trace or artifact.
pub(crate) fn trace(body: &[u8]) -> Result<Trace, Malformed> {
    let mut trace: Trace = convert(&compact::decode::<records::Trace>(body)?)?;
    if let Some(artifact) = trace.artifact_mut() {
        log::mark_routine_events(&mut artifact.last_events);
    }
    Ok(trace)
}

/// Reads a version 1 verdict.
pub(crate) fn verdict(bytes: &[u8]) -> Result<Verdict, Malformed> {
    convert(&compact::decode::<records::Verdict>(bytes)?)
}
