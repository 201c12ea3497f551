//! What a node's commands, events and published states must be.

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A value that can cross a node's boundary as bytes: a command, an event or a published value.
///
/// The encoding is postcard, so untagged enums and flattened or skipped fields do not work.
pub trait Message: Serialize + DeserializeOwned + Debug + 'static {}
