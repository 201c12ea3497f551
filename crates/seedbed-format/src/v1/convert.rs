//! Turning a record of one version into another's, by the names of its fields.

use serde::de::DeserializeOwned;
use serde::{Serialize, Serializer};

use crate::encoding::{Malformed, tagged};

/// Converts between two versions of a record by the names of their fields and variants.
pub(super) fn convert<T: DeserializeOwned>(value: &impl Serialize) -> Result<T, Malformed> {
    tagged::decode(&tagged::encode(value))
}

/// Writes version 1's single failure as a list of one.
pub(super) fn one_as_list<S: Serializer>(value: &impl Serialize, to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq([value])
}

/// Writes version 1's optional failure as a list.
pub(super) fn option_as_list<S: Serializer>(
    value: &Option<impl Serialize>,
    to: S,
) -> Result<S::Ok, S::Error> {
    to.collect_seq(value)
}
