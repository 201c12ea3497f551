//! Telling a user what long work is doing, and ending it when its time is up.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

pub(crate) const INTERVAL: Duration = Duration::from_secs(5);

/// What runners are doing, in a line. Its clones share that line.
#[derive(Clone, Debug, Default)]
pub struct Activity(Arc<Mutex<String>>);

impl Activity {
    /// Replaces the line.
    pub fn set(&self, line: impl Into<String>) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = line.into();
    }

    pub(crate) fn line(&self) -> String {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}
