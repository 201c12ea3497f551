//! Version 1 of the formats, which stored every record in postcard. The types here are frozen.
//!
//! A version 1 value is migrated by writing it in the [`tagged`] encoding and reading that as today's type, whose
//! newer fields take their defaults. A request for a version 1 build goes the other way, and is refused if it has a
//! field or a variant that version 1 lacks. So a type can grow without any change to this module.

mod log;
pub(crate) mod protocol;
mod records;
mod schedule;

use serde::de::DeserializeOwned;
use serde::{Serialize, Serializer};

use crate::encoding::{Malformed, compact, tagged};

/// Reads the body of a version 1 trace or artifact.
pub(crate) fn trace(body: &[u8]) -> Result<crate::Trace, Malformed> {
    let mut trace: crate::Trace = convert(&compact::decode::<records::Trace>(body)?)?;
    if let Some(artifact) = trace.artifact_mut() {
        log::mark_routine_events(&mut artifact.last_events);
    }
    Ok(trace)
}

/// Reads a version 1 verdict.
pub(crate) fn verdict(bytes: &[u8]) -> Result<crate::Verdict, Malformed> {
    convert(&compact::decode::<records::Verdict>(bytes)?)
}

/// Converts between two versions of a record by the names of their fields and variants.
fn convert<T: DeserializeOwned>(value: &impl Serialize) -> Result<T, Malformed> {
    tagged::decode(&tagged::encode(value))
}

/// Writes version 1's single failure as a list of one.
fn one_as_list<S: Serializer>(value: &impl Serialize, to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq([value])
}

/// Writes version 1's optional failure as a list.
fn option_as_list<S: Serializer>(value: &Option<impl Serialize>, to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(value)
}
